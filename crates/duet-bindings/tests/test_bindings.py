"""Tests of the installed wheel and of the examples against a live cluster. `.ci/checks/bindings` runs them."""

import asyncio
import cProfile
import json
import operator
import os
import re
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import Cluster
from duet_sdk import (
    Cancellation,
    CancelledError,
    InvalidArgumentError,
    OutdatedDeploymentError,
    Phone,
    PhoneOptions,
    Rating,
    RefreshRequiredError,
    StorageError,
    TokenRequiredError,
    UnavailableError,
)

CRATE = Path(__file__).parents[1]
JAVA_COMMAND = ["java", "-classpath", os.environ.get("DUET_KOTLIN_CLASSPATH", ".")]
EXAMPLE_COMMANDS = {
    "python": [sys.executable, str(CRATE / "examples" / "train.py")],
    "kotlin": [*JAVA_COMMAND, "TrainKt"],
}
RATINGS = [Rating(row=row, value=1.0 + row % 5) for row in range(500, 560)]


def open_phone(cluster: Cluster, state_directory: Path) -> Phone:
    return Phone(cluster.deployment.read_text(), str(state_directory), PhoneOptions(upload_delay_ms=0))


def issue_token(cluster: Cluster, phone: Phone) -> str:
    key = phone.get_public_key()
    command = ["duet", "token", "issue", f"--key={cluster.issuer_key}", f"--subject={key}", f"--device-key={key}"]
    return subprocess.check_output(command, text=True).strip()


def enroll_phone(cluster: Cluster, phone: Phone) -> None:
    phone.set_token(issue_token(cluster, phone))


@pytest.mark.parametrize("language", EXAMPLE_COMMANDS)
def test_example_trains_and_recommends(cluster: Cluster, tmp_path: Path, language: str) -> None:
    arguments = [str(path) for path in (cluster.deployment, cluster.issuer_key, tmp_path)]
    output = subprocess.check_output(EXAMPLE_COMMANDS[language] + arguments, text=True)
    assert re.fullmatch(r"upload [0-9a-f]{32} is in round \d+\n(track \d+: \d[.,]\d\d\n){5}", output), output


def test_reopened_phone_trains_again_and_its_ack_passes_the_audit(cluster: Cluster, tmp_path: Path) -> None:
    acks, public_keys = [], set()
    for _ in range(2):
        phone = open_phone(cluster, tmp_path / "phone")
        enroll_phone(cluster, phone)
        report = asyncio.run(phone.run_session(RATINGS))
        assert (report.is_resumed, report.dropped_row_count) == (False, 0)
        assert asyncio.run(phone.flush_outbox()) is None
        assert report.next_session_delay_ms == phone.get_next_session_delay_ms() >= 10 * 3_600_000
        acks.append(report.ack)
        public_keys.add(phone.get_public_key())
        del phone
    assert len(public_keys) == 1 and acks[0].round < acks[1].round

    ack_path = tmp_path / "ack.bin"
    ack_path.write_bytes(acks[0].proof)
    audit = subprocess.check_output(["duet", "audit", str(cluster.deployment), f"--ack={ack_path}", "--json"])
    assert json.loads(audit)["ack_round"] == acks[0].round


def test_recommendations_are_the_unrated_candidates(cluster: Cluster, tmp_path: Path) -> None:
    phone = open_phone(cluster, tmp_path)
    enroll_phone(cluster, phone)
    tracks = asyncio.run(phone.recommend(RATINGS, list(range(200, 560)), 1000))
    assert sorted(track.row for track in tracks) == list(range(200, 500))
    assert all(1 <= track.value <= 5 for track in tracks) and len({track.value for track in tracks}) > 1


def test_home_screen_example_shows_its_cache_again_without_a_token(cluster: Cluster, tmp_path: Path) -> None:
    command = [sys.executable, str(CRATE / "examples" / "home_screen.py"), str(cluster.deployment)]
    output = subprocess.check_output([*command, str(cluster.issuer_key), str(tmp_path)], text=True)
    assert output.count("  track ") == 25, output
    assert subprocess.check_output([*command, "missing.key", str(tmp_path)], text=True) == output


def test_cache_serves_recommendations_during_a_session(cluster: Cluster, tmp_path: Path) -> None:
    async def check_cache(phone: Phone) -> None:
        with pytest.raises(RefreshRequiredError):
            phone.recommend_tracks(10)
        assert phone.get_cache_info() is None
        assert re.fullmatch("/v2/index/[0-9a-f]{64}", str(await phone.get_public_index_path()))
        info = await phone.refresh_cache(public_part=b"ignored")
        assert info.index_version == (phone.get_cache_info() or pytest.fail("no cache")).index_version

    with open_phone(cluster, tmp_path) as phone:
        enroll_phone(cluster, phone)
        phone.set_ratings(RATINGS)
        asyncio.run(check_cache(phone))

    async def recommend_during_session(phone: Phone) -> None:
        session = asyncio.create_task(phone.run_session(RATINGS))
        await asyncio.sleep(0)
        rows = [track.row for track in phone.recommend_tracks(10, ratings=RATINGS)]
        assert len(rows) == 10 and not {rating.row for rating in RATINGS} & set(rows)
        assert phone.recommend_tracks(5, set(rows[:5]), RATINGS)[0].row in rows[5:]
        assert rows[1] not in [track.row for track in phone.find_similar_tracks(rows[0], 1000, [rows[1]])]
        for excluded_row in (-1, 2**26):
            with pytest.raises(InvalidArgumentError):
                phone.recommend_tracks(10, [excluded_row], RATINGS)
        assert session.cancel()

    with Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(upload_delay_ms=3_600_000)) as phone:
        enroll_phone(cluster, phone)
        asyncio.run(recommend_during_session(phone))
    with pytest.raises(CancelledError):
        phone.recommend_tracks(10, ratings=RATINGS)


def test_cancelled_session_leaves_the_phone_usable(cluster: Cluster, tmp_path: Path) -> None:
    phone = Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(upload_delay_ms=3_600_000))
    enroll_phone(cluster, phone)
    with pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(phone.run_session(RATINGS), timeout=1))
    assert len(asyncio.run(phone.recommend(RATINGS, [1, 2], 1))) == 1


def test_recommendation_does_not_wait_for_a_session(cluster: Cluster, tmp_path: Path) -> None:
    async def recommend_during_session() -> None:
        with Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(upload_delay_ms=3_600_000)) as phone:
            enroll_phone(cluster, phone)
            phone.set_ratings(RATINGS)
            empty_size_bytes = (tmp_path / "state").stat().st_size
            session = asyncio.create_task(phone.run_session())
            while (tmp_path / "state").stat().st_size == empty_size_bytes and not session.done():
                await asyncio.sleep(0.01)
            assert len(await phone.recommend(None, [1, 2, RATINGS[0].row], 3)) == 2
            assert session.cancel()

    asyncio.run(recommend_during_session())


def test_the_work_before_a_fetch_does_not_depend_on_the_number_of_ratings(cluster: Cluster, tmp_path: Path) -> None:
    """A phone without a token fails just before it draws the fetch's delay, so no delay hides the measured work."""
    phone = open_phone(cluster, tmp_path)

    async def count_function_calls(rating_count: int, is_argument: bool = False) -> int:
        ratings = [Rating(row=row, value=3.0) for row in range(rating_count)]
        phone.set_ratings(ratings)
        with cProfile.Profile() as profile, pytest.raises(TokenRequiredError):
            await phone.recommend(ratings if is_argument else None, candidates=[], count=0)
        return sum(entry.callcount for entry in profile.getstats())

    # The minimum omits further polls of the call's future, whose number depends on the SDK's thread.
    samples = [[asyncio.run(count_function_calls(count)) for count in (10, 1000)] for _ in range(50)]
    small, large = (min(column) for column in zip(*samples, strict=True))
    assert large < 2 * small, f"1000 ratings take {large} function calls before the delay is drawn, and 10 take {small}"
    assert asyncio.run(count_function_calls(1000, is_argument=True)) > 2 * small, "the count misses a conversion"


def test_recommendations_of_a_round_share_max_sent_bytes(cluster: Cluster, tmp_path: Path) -> None:
    phone = Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(max_sent_bytes=1000))
    enroll_phone(cluster, phone)
    with pytest.raises(InvalidArgumentError, match="expected at most 0 with max_sent_bytes=1000"):
        asyncio.run(phone.recommend(RATINGS, [1], 1))


def test_errors_name_their_category_and_cause(cluster: Cluster, tmp_path: Path) -> None:
    with pytest.raises(InvalidArgumentError, match="deployment_json"):
        Phone("{}", str(tmp_path))
    phone = open_phone(cluster, tmp_path)
    with pytest.raises(StorageError, match="in use by another phone"):
        open_phone(cluster, tmp_path)
    with pytest.raises(InvalidArgumentError, match="call set_ratings"):
        asyncio.run(phone.run_session())
    with pytest.raises(TokenRequiredError, match="no device token"):
        asyncio.run(phone.run_session(RATINGS))
    phone.set_token("not-a-token")
    with pytest.raises(TokenRequiredError, match="401"):
        asyncio.run(phone.run_session(RATINGS))
    with pytest.raises(InvalidArgumentError, match="row_count=67108864"):
        asyncio.run(phone.run_session([Rating(row=1 << 26, value=3.0)]))
    with pytest.raises(InvalidArgumentError, match="max_rating=5"):
        asyncio.run(phone.run_session([Rating(row=1, value=5000.0)]))


def test_cancellation_ends_a_call_without_its_event_loop(cluster: Cluster, tmp_path: Path) -> None:
    phone = Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(upload_delay_ms=3_600_000))
    enroll_phone(cluster, phone)
    cancellation = Cancellation()  # type: ignore[no-untyped-call]

    async def run_session() -> None:
        asyncio.get_running_loop().call_later(0.5, cancellation.cancel)
        await phone.run_session(RATINGS, cancellation)

    with pytest.raises(CancelledError):
        asyncio.run(run_session())
    assert 60_000 <= phone.get_next_session_delay_ms() <= 960_000
    with pytest.raises(CancelledError):
        asyncio.run(phone.flush_outbox(cancellation))
    assert len(asyncio.run(phone.recommend(RATINGS, [1, 2], 1))) == 1


@pytest.mark.parametrize(("row", "value"), [(-1, 3.0), (2**32, 3.0), (1, 1e40)])
def test_number_outside_its_type_is_an_invalid_argument(
    cluster: Cluster, tmp_path: Path, row: int, value: float
) -> None:
    phone = open_phone(cluster, tmp_path)
    with pytest.raises(InvalidArgumentError):
        asyncio.run(phone.run_session([Rating(row=row, value=value)]))
    assert 60_000 <= phone.get_next_session_delay_ms() <= 960_000


def test_closing_a_phone_ends_its_calls_and_unlocks_its_directory(cluster: Cluster, tmp_path: Path) -> None:
    async def close_during_session() -> None:
        with Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(upload_delay_ms=3_600_000)) as phone:
            enroll_phone(cluster, phone)
            session = asyncio.create_task(phone.run_session(RATINGS))
            await asyncio.sleep(0.5)
        assert open_phone(cluster, tmp_path).get_public_key() == phone.get_public_key()
        for call in (session, phone.flush_outbox()):
            with pytest.raises(CancelledError):
                await call

    asyncio.run(close_during_session())


def test_callback_to_a_closed_event_loop_reports_no_error(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    errors: list[object] = []
    monkeypatch.setattr(sys, "unraisablehook", lambda report: errors.append(report.exc_value))
    with Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(upload_delay_ms=3_600_000)) as phone:
        enroll_phone(cluster, phone)
        loop, session = asyncio.new_event_loop(), phone.run_session(RATINGS)
        _, pending_tasks = loop.run_until_complete(asyncio.wait([loop.create_task(session)], timeout=0.5))
        loop.close()
    session.close()
    assert pending_tasks and not errors


def test_call_in_a_forked_child_fails_and_does_not_hang(cluster: Cluster, tmp_path: Path) -> None:
    subprocess.run([sys.executable, CRATE / "tests/call_after_fork.py", cluster.deployment, tmp_path], check=True)


def test_forked_child_cannot_use_the_phone_of_its_parent(cluster: Cluster, tmp_path: Path) -> None:
    subprocess.run([sys.executable, CRATE / "tests/inherit_phone.py", cluster.deployment, tmp_path], check=True)


def test_iterator_with_a_negative_row_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    phone = open_phone(cluster, tmp_path)
    enroll_phone(cluster, phone)
    with pytest.raises(TypeError, match="ratings must be a list"):
        asyncio.run(phone.run_session(iter([Rating(row=-1, value=3.0), *RATINGS])))  # type: ignore[arg-type]


def create_sized_iterable(items: Iterable[object]) -> Any:
    """Returns an object that has a length and can be read once, like a progress bar around an iterator."""
    iterator = iter(items)

    class SizedIterable:
        def __len__(self) -> int:
            return operator.length_hint(iterator)

        def __iter__(self) -> Iterator[object]:
            yield from iterator

    return SizedIterable()


def test_iterable_with_a_length_loses_no_items(cluster: Cluster, tmp_path: Path) -> None:
    phone = open_phone(cluster, tmp_path)
    enroll_phone(cluster, phone)
    with pytest.raises(TypeError, match="ratings must be a list"):
        asyncio.run(phone.run_session(create_sized_iterable(RATINGS)))
    with pytest.raises(TypeError, match="ratings must be a list"):
        asyncio.run(phone.recommend(create_sized_iterable(RATINGS), [1, 2], 2))
    recommendations = asyncio.run(phone.recommend(RATINGS, create_sized_iterable([1, 2]), 2))
    assert {rating.row for rating in recommendations} == {1, 2}


def test_ratings_in_a_numpy_array_equal_those_in_a_list(cluster: Cluster, tmp_path: Path) -> None:
    phone = open_phone(cluster, tmp_path)
    enroll_phone(cluster, phone)
    ratings: Any = numpy.array(RATINGS)
    assert asyncio.run(phone.recommend(ratings, [1, 2], 2)) == asyncio.run(phone.recommend(RATINGS, [1, 2], 2))


@pytest.mark.parametrize(
    "arguments",
    [[iter(RATINGS)], [[(1, 3.0)]], [[Rating(row=1, value=None)]], [RATINGS, object()]],  # type: ignore[arg-type]
)
def test_session_with_a_wrong_type_sets_the_delay(cluster: Cluster, tmp_path: Path, arguments: list[Any]) -> None:
    phone = open_phone(cluster, tmp_path)
    with pytest.raises((TypeError, AttributeError)):
        asyncio.run(phone.run_session(*arguments))
    assert 60_000 <= phone.get_next_session_delay_ms() <= 960_000


def test_forked_child_neither_keeps_nor_releases_the_lock(cluster: Cluster, tmp_path: Path) -> None:
    subprocess.run([sys.executable, CRATE / "tests/close_after_fork.py", cluster.deployment, tmp_path], check=True)


def test_interpreter_exits_cleanly_during_calls(cluster: Cluster, tmp_path: Path) -> None:
    for _ in range(20):
        subprocess.run([sys.executable, CRATE / "tests/exit_during_calls.py", cluster.deployment, tmp_path], check=True)


def test_interpreter_exits_cleanly_during_the_callback_of_an_ended_call(cluster: Cluster, tmp_path: Path) -> None:
    subprocess.run([sys.executable, CRATE / "tests/exit_during_callback.py", cluster.deployment, tmp_path], check=True)


def test_kotlin_reopens_a_phone_right_after_cancelling_and_closing_it(cluster: Cluster, tmp_path: Path) -> None:
    token = issue_token(cluster, open_phone(cluster, tmp_path))
    subprocess.run([*JAVA_COMMAND, "ReopenKt", str(cluster.deployment), str(tmp_path), token], check=True)


def test_closing_a_kotlin_phone_ends_its_calls(cluster: Cluster, tmp_path: Path) -> None:
    token = issue_token(cluster, open_phone(cluster, tmp_path))
    result = subprocess.run([*JAVA_COMMAND, "CloseKt", str(cluster.deployment), str(tmp_path), token], check=False)
    assert result.returncode != 3, "the session continued after close()"
    result.check_returncode()


def test_kotlin_call_ends_without_a_dispatcher(cluster: Cluster, tmp_path: Path) -> None:
    token = issue_token(cluster, open_phone(cluster, tmp_path))
    command = [*JAVA_COMMAND, "NoDispatcherKt", str(cluster.deployment), str(tmp_path), token]
    result = subprocess.run(command, check=False)
    assert result.returncode != 3, "the call did not end"
    result.check_returncode()


@pytest.fixture(scope="module")
def unconfined_result(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> subprocess.CompletedProcess[str]:
    state_directory = tmp_path_factory.mktemp("phone")
    token = issue_token(cluster, open_phone(cluster, state_directory))
    command = [*JAVA_COMMAND, "UnconfinedKt", str(cluster.deployment), str(state_directory), token]
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result


def test_kotlin_callbacks_are_not_nested(unconfined_result: subprocess.CompletedProcess[str]) -> None:
    assert "JNA: could not detach thread" not in unconfined_result.stderr


def test_kotlin_close_does_not_wait_for_its_caller(unconfined_result: subprocess.CompletedProcess[str]) -> None:
    """A `close()` that waits for its own thread always reaches its timeout of 2000 ms."""
    assert int(unconfined_result.stdout) < 2000


@pytest.mark.skipif(not shutil.which("swiftc"), reason="swiftc is not on PATH")
def test_cancelling_a_swift_task_ends_its_session(cluster: Cluster, tmp_path: Path) -> None:
    generated, library_directory = Path("swift").resolve(), os.environ["DUET_LIBRARY_DIRECTORY"]
    sources = [generated / "DuetSdk.swift", CRATE / "swift/WithCancellation.swift", CRATE / "tests/Cancel.swift"]
    options = ["-Xcc", f"-fmodule-map-file={generated}/DuetSdkFFI.modulemap", f"-L{library_directory}", "-lduet_sdk"]
    subprocess.run(["swiftc", "-warnings-as-errors", *sources, *options, "-o", tmp_path / "cancel"], check=True)
    token = issue_token(cluster, open_phone(cluster, tmp_path))
    command = [str(argument) for argument in (tmp_path / "cancel", cluster.deployment, tmp_path, token)]
    output = subprocess.check_output(command, env=os.environ | {"LD_LIBRARY_PATH": library_directory}, text=True)
    assert output == "is_resumed=true track_counts=[5, 10, 3]\n"


def test_phone_that_is_closed_during_a_slow_write_can_be_reopened(cluster: Cluster, tmp_path: Path) -> None:
    library = tmp_path / "delay_fsync.so"
    subprocess.run(["cc", "-shared", "-fPIC", CRATE / "tests/delay_fsync.c", "-o", library], check=True)
    token = issue_token(cluster, open_phone(cluster, tmp_path))
    arguments = [str(CRATE / "tests/reopen_during_write.py"), str(cluster.deployment), str(tmp_path), token]
    subprocess.run([sys.executable, *arguments], env=os.environ | {"LD_PRELOAD": str(library)}, check=True)


def test_killed_processes_share_max_sent_bytes(cluster: Cluster, tmp_path: Path) -> None:
    """A proxy kills each process once it has sent 80,000 bytes, which is before the end of its upload."""
    token = issue_token(cluster, open_phone(cluster, tmp_path))
    arguments = [str(CRATE / "tests/run_through_proxy.py"), str(cluster.deployment), str(tmp_path), token]

    async def run_process() -> bytes:
        sent_bytes = 0

        async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_counted: bool) -> None:
            nonlocal sent_bytes
            try:
                while chunk := await reader.read(4096):
                    sent_bytes += len(chunk) if is_counted else 0
                    if sent_bytes > 80_000:
                        process.kill()
                        return
                    writer.write(chunk)
            finally:
                writer.close()

        async def serve_tunnel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            host, _, port = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode().rpartition(":")
            worker_reader, worker_writer = await asyncio.open_connection(host, port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            directions = forward_bytes(reader, worker_writer, True), forward_bytes(worker_reader, writer, False)
            await asyncio.gather(*directions, return_exceptions=True)

        async with await asyncio.start_server(serve_tunnel, "127.0.0.1") as proxy:
            url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
            process = await asyncio.create_subprocess_exec(sys.executable, *arguments, url, stderr=subprocess.PIPE)
            return (await process.communicate())[1]

    assert any(b"max_sent_bytes=500000" in asyncio.run(run_process()) for _ in range(12))


def test_cancelled_session_replaces_the_delay_of_the_session_before_it(cluster: Cluster, tmp_path: Path) -> None:
    phone = Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions(upload_delay_ms=4000))
    enroll_phone(cluster, phone)
    cancellation = Cancellation()  # type: ignore[no-untyped-call]

    async def cancel_queued_session() -> None:
        first_session = asyncio.create_task(phone.run_session(RATINGS))
        await asyncio.sleep(0.2)
        queued_session = asyncio.create_task(phone.run_session(RATINGS, cancellation))
        await first_session
        await asyncio.sleep(0.2)
        cancellation.cancel()
        await queued_session

    with pytest.raises(CancelledError):
        asyncio.run(cancel_queued_session())
    assert 60_000 <= phone.get_next_session_delay_ms() <= 960_000


def test_panic_is_an_error_and_leaves_the_phone_usable(cluster: Cluster, tmp_path: Path) -> None:
    library = tmp_path / "fail_getrandom.so"
    subprocess.run(["cc", "-shared", "-fPIC", CRATE / "tests/fail_getrandom.c", "-o", library], check=True)
    token = issue_token(cluster, open_phone(cluster, tmp_path))
    arguments = [str(argument) for argument in (CRATE / "tests/survive_panics.py", cluster.deployment, tmp_path, token)]
    subprocess.run([sys.executable, *arguments], env=os.environ | {"LD_PRELOAD": str(library)}, check=True)


def test_outdated_deployment_file_has_its_own_error(cluster: Cluster, tmp_path: Path) -> None:
    deployment = json.loads(cluster.deployment.read_text())
    deployment["leader"]["authority_pem"] = deployment["helper"]["authority_pem"]
    phone = Phone(json.dumps(deployment), str(tmp_path), PhoneOptions(retry_timeout_ms=3_600_000))
    enroll_phone(cluster, phone)
    with pytest.raises(OutdatedDeploymentError):
        asyncio.run(phone.run_session(RATINGS))
    assert phone.get_next_session_delay_ms() >= 60_000


def test_proxy_and_timeout_options_are_applied(cluster: Cluster, tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_proxy:
        proxy_url = f"http://127.0.0.1:{silent_proxy.getsockname()[1]}"
        options = PhoneOptions(retry_timeout_ms=0, connect_timeout_ms=123, proxy_url=proxy_url)
        phone = Phone(cluster.deployment.read_text(), str(tmp_path), options)
        enroll_phone(cluster, phone)
        with pytest.raises(UnavailableError, match="connect_timeout=123ms"):
            asyncio.run(phone.run_session(RATINGS))
