"""An app's own rule and a listener's opt-out, against a live cluster."""

import asyncio
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import Cluster
from duet_sdk import InvalidArgumentError, ModelRow, OptedOutError, Phone, PhoneOptions
from test_bindings import CRATE, JAVA_COMMAND, RATINGS, enroll_phone, issue_token, open_phone


def test_the_next_fetch_has_exactly_the_uploaded_rows(app_rule_cluster: Cluster, tmp_path: Path) -> None:
    async def check_rows(phone: Phone) -> None:
        update = ModelRow(row=7, lanes=[0] * 64 + [5, -6, 7, 0])
        with pytest.raises(InvalidArgumentError, match="needs a fetch_rows"):
            await phone.upload_rows([update])
        before = await phone.fetch_rows([9, 7])
        with pytest.raises(InvalidArgumentError, match="has 3 lanes, expected 68"):
            await phone.upload_rows([ModelRow(row=7, lanes=[1, 2, 3])])
        ack = await phone.upload_rows([update])
        after = await phone.fetch_rows([9, 7])
        assert after.version > ack.round and after.rows[0] == before.rows[0]
        assert [new - old for new, old in zip(after.rows[1].lanes, before.rows[1].lanes, strict=True)] == update.lanes
        with pytest.raises(InvalidArgumentError):
            await phone.upload_rows([ModelRow(row=8, lanes=update.lanes)])

    with open_phone(app_rule_cluster, tmp_path) as phone:
        enroll_phone(app_rule_cluster, phone)
        asyncio.run(check_rows(phone))


def test_a_built_in_rule_refuses_an_apps_rows(cluster: Cluster, tmp_path: Path) -> None:
    with open_phone(cluster, tmp_path) as phone:
        enroll_phone(cluster, phone)
        asyncio.run(phone.fetch_rows([7]))
        with pytest.raises(InvalidArgumentError, match="rule=app_supplied"):
            asyncio.run(phone.upload_rows([ModelRow(row=7, lanes=[0] * 68)]))


def test_the_numpy_example_lowers_its_error(app_rule_cluster: Cluster, tmp_path: Path) -> None:
    paths = (CRATE / "examples" / "own_rule.py", app_rule_cluster.deployment, app_rule_cluster.issuer_key, tmp_path)
    output = "".join(subprocess.check_output([sys.executable, "-B", *paths], text=True) for _ in range(2))
    first_error, second_error = map(float, re.findall(r"error (\S+);", output))
    assert second_error < first_error, output


def test_kotlin_uploads_rows_and_opts_out(app_rule_cluster: Cluster, tmp_path: Path) -> None:
    with open_phone(app_rule_cluster, tmp_path) as phone:
        token = issue_token(app_rule_cluster, phone)
    command = [*JAVA_COMMAND, "OwnRuleKt", str(app_rule_cluster.deployment), str(tmp_path), token]
    assert subprocess.check_output(command, text=True) == "change=3 is_refused=true\n"


def test_an_opt_out_ends_a_running_session_and_keeps_recommendations(cluster: Cluster, tmp_path: Path) -> None:
    async def opt_out_during_session(phone: Phone) -> None:
        session = asyncio.create_task(phone.run_session(RATINGS))
        while (tmp_path / "state").stat().st_size < 100_000:
            assert not session.done()
            await asyncio.sleep(0.02)
        await phone.opt_out()
        with pytest.raises(OptedOutError):
            await session

    async def opt_in_again(phone: Phone) -> None:
        assert await phone.is_opted_out() and await phone.flush_outbox() is None
        with pytest.raises(OptedOutError):
            await phone.run_session(RATINGS)
        await phone.refresh_cache(RATINGS)
        assert len(phone.recommend_tracks(5, ratings=RATINGS)) == 5
        await phone.opt_in()
        assert not (await phone.run_session(RATINGS)).is_resumed

    with Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(upload_delay_ms=3_600_000)) as phone:
        enroll_phone(cluster, phone)
        asyncio.run(opt_out_during_session(phone))
    with open_phone(cluster, tmp_path) as phone:
        enroll_phone(cluster, phone)
        asyncio.run(opt_in_again(phone))
