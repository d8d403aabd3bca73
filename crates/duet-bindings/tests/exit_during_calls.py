"""Exits while a daemon thread makes calls. Arguments: DEPLOYMENT STATE_DIRECTORY"""

import asyncio
import sys
import threading
from pathlib import Path

from duet_sdk import Phone

PHONE_COUNT = 20
has_called = threading.Event()


async def repeat_call(index: int) -> None:
    phone = Phone(Path(sys.argv[1]).read_text(), f"{sys.argv[2]}/{index}")
    while True:
        await phone.flush_outbox()
        has_called.set()


async def run_phones() -> None:
    await asyncio.gather(*map(repeat_call, range(PHONE_COUNT)))


threading.Thread(target=asyncio.run, args=(run_phones(),), daemon=True).start()
has_called.wait()
