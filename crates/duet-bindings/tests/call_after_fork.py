"""Makes a call, and another in a forked child. Arguments: DEPLOYMENT STATE_DIRECTORY"""

import asyncio
import multiprocessing
import sys
from pathlib import Path

import pytest
from duet_sdk import InvalidArgumentError, Phone


def flush_outbox(name: str) -> None:
    asyncio.run(Phone(Path(sys.argv[1]).read_text(), f"{sys.argv[2]}/{name}").flush_outbox())


def run_child() -> None:
    with pytest.raises(InvalidArgumentError, match="forked after a call"):
        flush_outbox("child")


flush_outbox("parent")
child = multiprocessing.get_context("fork").Process(target=run_child, daemon=True)
child.start()
child.join(timeout=60)
assert child.exitcode == 0
