"""Makes the SDK panic, and then uses the same phone. Arguments: DEPLOYMENT STATE_DIRECTORY TOKEN

LD_PRELOAD must name the library that is built from fail_getrandom.c.
"""

import asyncio
import ctypes
import os
import sys
from pathlib import Path

import pytest
from duet_sdk import InternalError, Phone, PhoneOptions, Rating

deployment, state_directory, token = Path(sys.argv[1]).read_text(), sys.argv[2], sys.argv[3]
is_failing = ctypes.c_int.in_dll(ctypes.CDLL(os.environ["LD_PRELOAD"]), "is_failing")
phone, ratings = Phone(deployment, state_directory, PhoneOptions(upload_delay_ms=0)), [Rating(row=3, value=5.0)]
phone.set_token(token)
asyncio.run(phone.recommend(ratings, [1], 1))

is_failing.value = 1
# The first call panics in its task, the second on a thread for blocking work, and the third on the caller's thread.
with pytest.raises(InternalError, match="panicked"):
    asyncio.run(phone.run_session(ratings))
with pytest.raises(InternalError, match="panicked"):
    asyncio.run(phone.recommend(ratings, [1], 1))
with pytest.raises(InternalError, match="panicked"):
    asyncio.run(asyncio.to_thread(Phone, deployment, f"{state_directory}/new"))

is_failing.value = 0
assert not asyncio.run(phone.run_session(ratings)).is_resumed
