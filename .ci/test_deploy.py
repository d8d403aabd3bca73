"""Runs the commands of deploy/ with only the files and the variables that they get there. .ci/checks/deploy runs it."""

import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
import yaml

ROOT = Path(__file__).parent.parent
MANIFESTS = [
    document
    for path in sorted((ROOT / "deploy/kubernetes").glob("*.yaml"))
    for document in yaml.safe_load_all(path.read_text())
]
JOBS = [document for document in MANIFESTS if document["kind"] == "Job"]
NETWORK_VARIABLES = next(document["data"] for document in MANIFESTS if document["kind"] == "ConfigMap")
GUIDE = "\n".join(path.read_text() for path in sorted((ROOT / "docs/guide").glob("*.md")))
# The files that the documented commands put into each ConfigMap and Secret.
OBJECT_FILES = {
    name: {Path(path).name: path for path in re.findall(r"--from-file=(\S+)", options)}
    for name, options in re.findall(r"kubectl create (?:configmap|secret generic) (\S+) (.*)", GUIDE)
}


@pytest.fixture(scope="module")
def operator_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The files of a leader whose coordinators are those of the manifests. No test opens a connection."""
    directory = tmp_path_factory.mktemp("operators")
    script = (ROOT / "deploy/compose/setup.sh").read_text().split("\nfor party in")[0]
    address = rf"duet-coordinator-\1.duet-coordinator.{NETWORK_VARIABLES['NODE_DOMAIN']}.$1"
    script = re.sub(r"\$1-coordinator-(\d)", address, script)
    subprocess.run(["sh", "-c", script], cwd=directory, check=True)
    return directory / "leader"


def mount_config(pod: dict[str, Any], operator_directory: Path, mount_path: Path) -> None:
    volume = next(volume for volume in pod["volumes"] if volume["name"] == "config")
    for source in volume["projected"]["sources"] if "projected" in volume else [volume]:
        reference = source.get("configMap") or source["secret"]
        files = OBJECT_FILES[reference["name"]]
        for item in reference.get("items", [{"key": key, "path": key} for key in files]):
            (mount_path / item["path"]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(operator_directory / files[item["key"]], mount_path / item["path"])


def run_job(
    job: dict[str, Any], operator_directory: Path, directory: Path, node_domain: str
) -> subprocess.CompletedProcess[str]:
    pod = job["spec"]["template"]["spec"]
    mount_config(pod, operator_directory, directory / "config")
    arguments = [argument.replace("$(NODE_DOMAIN)", node_domain) for argument in pod["containers"][0]["args"]]
    variables = {"DUET_CONFIG": "config/duet.toml", "DUET_DATA_DIR": "data", "PATH": os.environ["PATH"]}
    return subprocess.run(
        ["duet", *arguments], check=False, cwd=directory, env=variables, capture_output=True, text=True
    )


@pytest.mark.parametrize("job", JOBS, ids=lambda job: job["metadata"]["name"])
def test_a_job_initializes_its_coordinator(job: dict[str, Any], operator_directory: Path, tmp_path: Path) -> None:
    result = run_job(job, operator_directory, tmp_path, NETWORK_VARIABLES["NODE_DOMAIN"] + ".leader")
    assert result.returncode == 0, result.stderr


def test_a_job_refuses_an_empty_node_domain(operator_directory: Path, tmp_path: Path) -> None:
    result = run_job(JOBS[0], operator_directory, tmp_path, "")
    assert result.returncode == 1 and "duet-coordinator-0.duet-coordinator.:7400" in result.stderr, result.stderr


def test_no_pod_gets_the_variables_of_services() -> None:
    """Kubernetes would give the Services of these manifests variables whose names start with DUET_."""
    pods = [document["spec"]["template"]["spec"] for document in MANIFESTS if "template" in document.get("spec", {})]
    assert pods and all(pod.get("enableServiceLinks") is False for pod in pods)


def test_the_documented_data_directories_are_those_of_the_systemd_unit() -> None:
    assert "DUET_DATA_DIR=%S/duet/%i" in (ROOT / "deploy/systemd/duet@.service").read_text()
    text = GUIDE
    for command in ["coordinator", "worker", "recover"]:
        text += subprocess.run(["duet", command, "--help"], check=True, capture_output=True, text=True).stdout
    examples = re.findall(r"duet (\w+) .*--data-dir (/var/\S+)", text)
    assert examples
    for command, path in examples:
        assert path == "/var/lib/duet/" + ("worker" if command == "worker" else "coordinator")
