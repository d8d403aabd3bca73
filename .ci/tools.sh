# shellcheck shell=bash
# Installs the programs that the checks need. Source it from the repository's root.

TARGET_DIRECTORY="${CARGO_TARGET_DIR:-$PWD/target}"
TOOL_DIRECTORY="$TARGET_DIRECTORY/ci-tools"
PATH="$TOOL_DIRECTORY/python/bin:$TOOL_DIRECTORY/conda/bin:$PATH"

# Installs Debian packages, unless all of them are installed.
install_debian_packages() {
    dpkg --status "$@" >/dev/null 2>&1 && return
    local as_root=(env)
    ((EUID == 0)) || as_root=(sudo env)
    "${as_root[@]}" apt-get update -qq
    "${as_root[@]}" DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" >/dev/null
}

# Installs Python packages into a virtual environment that is first on PATH.
install_python_packages() {
    [[ -x $TOOL_DIRECTORY/python/bin/pip ]] || python3 -m venv "$TOOL_DIRECTORY/python"
    "$TOOL_DIRECTORY/python/bin/pip" install --quiet --disable-pip-version-check "$@"
}

# Installs the conda-forge package that is named after the program $1, unless that program is on PATH.
install_conda_program() {
    command -v "$1" >/dev/null && return
    local action=create
    [[ -d $TOOL_DIRECTORY/conda ]] && action=install
    micromamba "$action" --yes --quiet --prefix "$TOOL_DIRECTORY/conda" --channel conda-forge "$1"
}

# Builds the executable that `cargo test --workspace` builds, and puts it on PATH.
build_duet() {
    cargo test --workspace --locked --no-run --quiet
    PATH="$TARGET_DIRECTORY/debug:$PATH"
}
