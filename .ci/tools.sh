# shellcheck shell=bash
# Installs the programs that the checks need. Source it from the repository's root. Several checks may run at once.

TARGET_DIRECTORY="${CARGO_TARGET_DIR:-$PWD/target}"
RELEASE_PROGRAM="$TARGET_DIRECTORY/release/duet"
TOOL_DIRECTORY="$TARGET_DIRECTORY/ci-tools"
PYTHON_DIRECTORY="$TOOL_DIRECTORY/python-${0##*/}"
PATH="$PYTHON_DIRECTORY/bin:$TOOL_DIRECTORY/conda/bin:$PATH"

# Installs Debian packages, unless all of them are installed.
install_debian_packages() {
    local as_root=(env)
    ((EUID == 0)) || as_root=(sudo env)
    {
        # apt fails instead of waiting for another installation.
        flock 9
        dpkg --status "$@" >/dev/null 2>&1 && return
        "${as_root[@]}" apt-get update -qq 9<&-
        "${as_root[@]}" DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" >/dev/null 9<&-
    } 9<.ci/tools.sh
}

# Installs Python packages into this check's virtual environment, which is first on PATH.
install_python_packages() {
    [[ -x $PYTHON_DIRECTORY/bin/pip ]] || python3 -m venv "$PYTHON_DIRECTORY"
    "$PYTHON_DIRECTORY/bin/pip" install --quiet --disable-pip-version-check "$@"
}

# Installs the conda-forge package that is named after the program $1, unless that program is on PATH.
install_conda_program() {
    command -v "$1" >/dev/null && return
    local action=create
    [[ -d $TOOL_DIRECTORY/conda ]] && action=install
    micromamba "$action" --yes --quiet --prefix "$TOOL_DIRECTORY/conda" --channel conda-forge "$1"
}

# Builds every target, unless .ci/run has done so, and puts the executable on PATH. `cargo test --workspace` reuses the build.
build_duet() {
    [[ -n ${DUET_IS_BUILT:-} ]] || cargo build --workspace --all-targets --locked --quiet
    PATH="$TARGET_DIRECTORY/debug:$PATH"
}

# Builds RELEASE_PROGRAM at a low priority, because tests with real timeouts may be running.
build_release() {
    nice -n 19 cargo build --release --locked --quiet --package duet
}
