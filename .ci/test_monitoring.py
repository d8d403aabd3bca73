"""Watches a local cluster with Prometheus and Chromium. .ci/checks/monitoring runs it."""

import json
import os
import re
import shutil
import subprocess
import time
import urllib.parse
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import pytest
import yaml
from playwright.sync_api import expect, sync_playwright

ROOT = Path(__file__).parent.parent
UPLOAD_COUNT = 1050
SCENARIO = f"""
name = "monitoring"
seed = 1
catalog_rows = 10000
phones_per_round = {UPLOAD_COUNT}
rounds = 1
[arrival]
concurrency = 16
[ratings]
layout = "clustered"
"""
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@contextmanager
def run_in_background(*arguments, **options):
    with subprocess.Popen(arguments, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def download_text(url):
    with HTTP.open(url) as response:
        return response.read().decode()


def wait_until(condition):
    """Polls until `condition` holds. pytest's timeout ends a wait that never does."""
    while not condition():
        time.sleep(0.2)


def list_targets(directory):
    return [target for group in json.loads((directory / "targets.json").read_text()) for target in group["targets"]]


def run_duet(directory, arguments):
    return subprocess.run(["duet", *arguments.split()], cwd=directory, check=True, stdout=subprocess.PIPE).stdout


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """The directory of a running cluster that has published 2 rounds of 500 uploads and holds 50 more."""
    path = tmp_path_factory.mktemp("cluster")
    arguments = ["--data-dir=.", "--round-size=500", "--min-round-size=500", "--quality-row=9999"]
    with run_in_background("duet", "local", *arguments, cwd=path, stdout=subprocess.PIPE) as launcher:
        assert any(line.startswith("Ready") for line in launcher.stdout)
        (path / "scenario.toml").write_text(SCENARIO)
        files = "--deployment deployment.json --token-issuer token-issuer.key --output load.record"
        run_duet(path, f"load scenario.toml {files} --publication-timeout-seconds 0")
        yield path


def test_the_status_page_follows_the_cluster(directory):
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1040, "height": 600})
        errors = []
        page.on("console", lambda message: errors.append(message.text))
        page.goto(f"http://{list_targets(directory)[0]}/")
        expect(page.get_by_role("status")).to_have_text("Accepting uploads")
        for text in ["2, with 500 uploads", "2, with 50 of 500 uploads", "reachable, 3 workers, version 2"]:
            expect(page.get_by_text(text, exact=True)).to_be_visible()
        expect(page.get_by_role("progressbar")).to_have_attribute("value", "50")
        expect(page.get_by_role("cell", name="primary")).to_have_count(1)
        expect(page.get_by_role("cell", name="active")).to_have_count(3)
        expect(page.get_by_text("% at version 2 (±4.5)")).to_be_visible()
        expect(page.get_by_role("img", name="The hit rate by version")).to_be_visible()
        if path := os.environ.get("SCREENSHOT"):
            page.screenshot(path=path, full_page=True)

        run_duet(directory, "pause --config helper/duet.toml")
        expect(page.get_by_role("status")).to_have_text("Refusing uploads: rounds are paused by the helper")
        run_duet(directory, "resume --config helper/duet.toml")
        expect(page.get_by_role("status")).to_have_text("Accepting uploads")
        assert errors == []


def test_every_node_is_healthy_and_passes_promtool(directory):
    for target in list_targets(directory):
        assert download_text(f"http://{target}/healthz") == "ok\n"
        assert download_text(f"http://{target}/readyz") == "ready\n"
        metrics = download_text(f"http://{target}/metrics")
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)


def test_every_alert_on_a_histogram_has_a_bucket_bound_as_its_threshold(directory):
    """Inside a bucket Prometheus interpolates, so an alert would fire on values below its threshold."""
    metrics = "".join(download_text(f"http://{target}/metrics") for target in list_targets(directory))
    groups = yaml.safe_load((ROOT / "deploy/prometheus/alerts.yml").read_text())["groups"]
    expressions = [rule["expr"] for group in groups for rule in group["rules"] if "_bucket" in rule["expr"]]
    assert expressions
    for expression in expressions:
        match = re.fullmatch(r"histogram_quantile\(.*?(duet_\w+_bucket).*\) > ([\d.]+)", expression)
        assert match and expression.count("_bucket") == 1, f"cannot find the threshold of {expression}"
        bounds = re.findall(match[1] + r'{[^}]*le="([^"]+)"', metrics)
        assert float(match[2]) in map(float, bounds), expression


def test_every_log_line_is_json(directory):
    lines = [line for path in directory.glob("logs/*") for line in path.read_text().splitlines()]
    assert lines and all({"timestamp", "level", "message"} <= json.loads(line).keys() for line in lines)


def test_prometheus_scrapes_the_documented_metrics(directory):
    shutil.copytree(ROOT / "deploy/prometheus", directory, dirs_exist_ok=True)
    # The cluster has a loopback address of its own, so the port is free.
    address = list_targets(directory)[0].split(":")[0] + ":9090"

    def query(expression):
        try:
            text = download_text(f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}")
        except OSError:
            return []
        return json.loads(text)["data"]["result"]

    with run_in_background(
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        f"--web.listen-address={address}",
        cwd=directory,
    ):
        wait_until(lambda: len(query("up == 1")) == len(list_targets(directory)))
        assert query(f'sum(duet_requests_total{{kind="upload", result="ok"}}) == {UPLOAD_COUNT}')
        assert len(query("duet_published_version == 2")) == 6
        assert len(query("duet_is_primary == 1")) == 2
        assert len(query("duet_credential_expiry_timestamp_seconds - time() > 300 * 24 * 3600")) == 12
        scraped = {result["metric"]["__name__"] for result in query('{__name__=~"duet_.*"}')}

    assert set(re.findall(r"duet_\w+", (directory / "alerts.yml").read_text())) <= scraped
    documented = set(re.findall(r"`(duet_\w+)`", (ROOT / "docs/reference/monitoring.md").read_text()))
    assert documented == {re.sub("_(bucket|count|sum)$", "", name) for name in scraped}
