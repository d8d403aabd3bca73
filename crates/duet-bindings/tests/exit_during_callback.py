"""Exits after its calls, while their callbacks are still running. Arguments: DEPLOYMENT STATE_DIRECTORY"""

import asyncio
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from duet_sdk import Phone

CALL_COUNT = 10


class SlowCallbackLoop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, *arguments: Any, **options: Any) -> asyncio.Handle:  # type: ignore[override]
        handle = super().call_soon_threadsafe(*arguments, **options)
        if threading.get_ident() != threading.main_thread().ident:
            time.sleep(1)
        return handle


class SlowFinalizer:
    def __del__(self, sleep: Callable[[float], None] = time.sleep) -> None:
        sleep(2)


phone, loop = Phone(Path(sys.argv[1]).read_text(), sys.argv[2]), SlowCallbackLoop()
for _ in range(CALL_COUNT):
    loop.run_until_complete(phone.flush_outbox())
# Finalization clears `sys.modules`, but not the globals that a running callback refers to.
sys.modules["slow_finalizer"] = SlowFinalizer()  # type: ignore[assignment]
