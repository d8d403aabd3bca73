"""Closes a phone during a write that delay_fsync.c delays, and reopens it. Arguments: DEPLOYMENT DIRECTORY TOKEN"""

import asyncio
import os
import sys
from pathlib import Path

from duet_sdk import Phone, Rating

arguments = (Path(sys.argv[1]).read_text(), sys.argv[2])
is_writing = (Path(sys.argv[2]) / "state.tmp").exists


async def reopen_during_write() -> None:
    with Phone(*arguments) as phone:
        phone.set_token(sys.argv[3])
        os.environ["DELAY_FSYNC"] = "1"
        session = asyncio.create_task(phone.run_session([Rating(row=3, value=5.0)]))
        while not is_writing():
            assert not session.done()
            await asyncio.sleep(0.005)
        session.cancel()
        await asyncio.wait([session])
    assert Phone(*arguments).get_public_key() == phone.get_public_key()


asyncio.run(reopen_during_write())
