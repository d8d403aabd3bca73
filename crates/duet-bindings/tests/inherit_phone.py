"""Opens a phone, and calls it in a forked child and then in the parent. Arguments: DEPLOYMENT STATE_DIRECTORY"""

import asyncio
import multiprocessing
import sys
from pathlib import Path

import pytest
from duet_sdk import InvalidArgumentError, Phone


def run_child() -> None:
    for call in (phone.flush_outbox, lambda: phone.run_session([])):
        with pytest.raises(InvalidArgumentError, match="opened before this process was forked"):
            asyncio.run(call())


phone = Phone(Path(sys.argv[1]).read_text(), sys.argv[2])
child = multiprocessing.get_context("fork").Process(target=run_child, daemon=True)
child.start()
child.join(timeout=60)
assert child.exitcode == 0
assert asyncio.run(phone.flush_outbox()) is None
