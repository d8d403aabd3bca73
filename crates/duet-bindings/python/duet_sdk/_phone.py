"""What UniFFI's Python class lacks: closing, the SDK's errors for numbers out of range, and a safe exit."""

from __future__ import annotations

import asyncio
import atexit
import math
import os
import threading
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, ValuesView
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, TypeVar

from ._generated import duet_sdk as generated
from ._generated.duet_sdk import (
    Ack,
    CacheInfo,
    Cancellation,
    DuetError,
    FetchedRows,
    ModelRow,
    PhoneOptions,
    Rating,
    SessionReport,
    SimilarTrack,
)

if TYPE_CHECKING:
    from typing_extensions import Self

EXIT_TIMEOUT_SECONDS = 5
EXIT_POLL_INTERVAL_SECONDS = 0.005
INVALID_RATING = Rating(row=2**32 - 1, value=math.inf)

Result = TypeVar("Result")

# UniFFI attaches the subclasses of DuetError at run time, where type checkers do not see them.
ERROR_CLASSES: dict[str, type[DuetError]] = dict(vars(DuetError))

_pending_calls: dict[object, tuple[Phone, asyncio.AbstractEventLoop]] = {}
_exit_event = threading.Event()
_blocked_loops: set[asyncio.AbstractEventLoop] = set()


class Phone(generated.Phone):
    """One device. Concurrent calls run one after another, but a recommendation waits for no session."""

    def __init__(self, deployment_json: str, state_directory: str, options: PhoneOptions | None = None) -> None:
        """Opens the device whose state is in `state_directory`, or creates it, and locks that directory."""
        with _convert_range_errors():
            super().__init__(deployment_json, state_directory, options)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Unlocks the state directory, and makes running and later calls raise `CancelledError`."""
        self.shut_down()

    def set_ratings(self, ratings: list[Rating]) -> None:
        """Sets or replaces the ratings of later calls that pass none. They are not stored."""
        _check_ratings_type(ratings)
        with _convert_range_errors():
            super().set_ratings(ratings)

    async def run_session(  # type: ignore[override]
        self, ratings: list[Rating] | None = None, cancellation: Cancellation | None = None
    ) -> SessionReport:
        """Fetches, trains and uploads, or delivers the upload of an interrupted session, and returns the ack."""
        return await self._run_call(self._run_limited_session, ratings, cancellation)

    async def flush_outbox(self, cancellation: Cancellation | None = None) -> Ack | None:  # type: ignore[override]
        """Delivers the upload of an interrupted session, if there is one."""
        return await self._run_call(super().flush_outbox, cancellation)

    async def opt_out(self) -> None:  # type: ignore[override]
        """Durably stops all uploads and discards the outbox. Sessions then raise `OptedOutError`."""
        await self._run_call(super().opt_out)

    async def opt_in(self) -> None:  # type: ignore[override]
        """Reverses `opt_out`. No rating that the phone has contributed is counted again."""
        await self._run_call(super().opt_in)

    async def is_opted_out(self) -> bool:  # type: ignore[override]
        """Returns whether `opt_out` is in force."""
        return await self._run_call(super().is_opted_out)

    async def fetch_rows(  # type: ignore[override]
        self, rows: Iterable[int], cancellation: Cancellation | None = None
    ) -> FetchedRows:
        """Privately fetches up to 300 rows, once this phone's last upload is published."""
        return await self._run_call(super().fetch_rows, list(rows), cancellation)

    async def upload_rows(  # type: ignore[override]
        self, updates: Iterable[ModelRow], cancellation: Cancellation | None = None
    ) -> Ack:
        """Adds `updates` to rows that the last `fetch_rows` requested, under `rule = "app_supplied"`."""
        return await self._run_call(super().upload_rows, list(updates), cancellation)

    async def recommend(  # type: ignore[override]
        self, ratings: list[Rating] | None, candidates: list[int], count: int, cancellation: Cancellation | None = None
    ) -> list[Rating]:
        """Returns the best `count` of the `candidates` that are not in `ratings`, best first."""
        _check_ratings_type(ratings)
        return await self._run_call(super().recommend, ratings, list(candidates), count, cancellation)

    async def refresh_cache(  # type: ignore[override]
        self,
        ratings: list[Rating] | None = None,
        public_part: bytes | None = None,
        cancellation: Cancellation | None = None,
    ) -> CacheInfo:
        """Privately fetches the tracks of the whole catalog that are nearest to `ratings`, and stores them."""
        _check_ratings_type(ratings)
        return await self._run_call(super().refresh_cache, ratings, public_part, cancellation)

    async def get_public_index_path(  # type: ignore[override]
        self, cancellation: Cancellation | None = None
    ) -> str | None:
        """Returns the path of the index's public part at a CDN, or None if the phone has that part already."""
        return await self._run_call(super().get_public_index_path, cancellation)

    def recommend_tracks(  # type: ignore[override]
        self, count: int, excluded_rows: Iterable[int] = (), ratings: list[Rating] | None = None
    ) -> list[Rating]:
        """Returns the best `count` cached tracks that are in neither `ratings` nor `excluded_rows`, best first."""
        _check_ratings_type(ratings)
        with _convert_range_errors():
            return super().recommend_tracks(count, list(excluded_rows), ratings)

    def find_similar_tracks(  # type: ignore[override]
        self, row: int, count: int, excluded_rows: Iterable[int] = ()
    ) -> list[SimilarTrack]:
        """Returns the `count` cached tracks that are nearest to the track `row`, or none if that is not cached."""
        with _convert_range_errors():
            return super().find_similar_tracks(row, count, list(excluded_rows))

    async def _run_limited_session(
        self, ratings: list[Rating] | None, cancellation: Cancellation | None
    ) -> SessionReport:
        """Lets the SDK refuse a session whose arguments UniFFI cannot convert, because only the SDK sets the delay."""
        try:
            _check_ratings_type(ratings)
            return await super().run_session(ratings, cancellation)
        except (AttributeError, TypeError, ValueError, OverflowError):
            cancellation = cancellation if isinstance(cancellation, Cancellation) else None
            with suppress(ERROR_CLASSES["InvalidArgument"]):
                return await super().run_session([INVALID_RATING], cancellation)
            raise

    async def _run_call(self, method: Callable[..., Awaitable[Result]], *arguments: object) -> Result:
        key, loop = object(), asyncio.get_running_loop()
        # The call is registered before the check, so that either it sees the exit or `_end_calls` sees it.
        _pending_calls[key] = (self, loop)
        try:
            if _exit_event.is_set():
                raise ERROR_CLASSES["Cancelled"]("the interpreter is exiting")
            with _convert_range_errors():
                return await method(*arguments)
        finally:
            _pending_calls.pop(key, None)
            # A daemon thread that reports an error during finalization can abort the process too.
            if _exit_event.is_set() and threading.current_thread().daemon:
                _blocked_loops.add(loop)
                threading.Event().wait()


def _check_ratings_type(ratings: object) -> None:
    """Refuses `ratings` that may be readable only once: UniFFI iterates twice, and a repeated call does so again."""
    if not (ratings is None or hasattr(ratings, "__getitem__") or isinstance(ratings, ValuesView)):
        raise TypeError(f"ratings must be a list, not {type(ratings).__name__}")


@contextmanager
def _convert_range_errors() -> Iterator[None]:
    """UniFFI converts the arguments before the SDK validates them."""
    try:
        yield
    except (ValueError, OverflowError) as error:
        raise ERROR_CLASSES["InvalidArgument"](f"invalid argument: {error}") from None


@generated._UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK
def _resume_call(handle: int, poll_code: int) -> None:
    """Replaces UniFFI's callback, which prints an error if it arrives after its call's event loop was closed."""
    loop, future = generated._UniffiContinuationHandleMap.remove(handle)
    with suppress(RuntimeError):
        loop.call_soon_threadsafe(generated._uniffi_set_future_result, future, poll_code)


generated._uniffi_continuation_callback = _resume_call


@atexit.register
def _prepare_exit() -> None:
    """During finalization CPython terminates a thread that calls back from Rust, and Rust then aborts."""
    try:
        _end_calls()
    finally:
        # A callback can outlast its call.
        stop_callbacks = generated._UniffiLib.duet_stop_callbacks
        stop_callbacks.restype = None
        stop_callbacks()


def _end_calls() -> None:
    """Closes the phones that have pending calls, and waits for the event loops that are running."""
    _exit_event.set()
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while True:
        calls = _pending_calls.copy().values()
        # This precedes the closing, which thus also ends a call that a loop started just before it stopped.
        is_idle = all(loop in _blocked_loops or not loop.is_running() for _, loop in calls)
        for phone, _ in calls:
            phone.close()
        if is_idle or time.monotonic() > deadline:
            return
        time.sleep(EXIT_POLL_INTERVAL_SECONDS)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_pending_calls.clear)
