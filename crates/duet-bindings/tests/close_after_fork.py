"""Closes a phone in a forked child, and then in its parent. Arguments: DEPLOYMENT STATE_DIRECTORY"""

import multiprocessing
import sys
from pathlib import Path

import pytest
from duet_sdk import Phone, StorageError

arguments = (Path(sys.argv[1]).read_text(), sys.argv[2])
phone, context = Phone(*arguments), multiprocessing.get_context("fork")

child = context.Process(target=phone.close)
child.start()
child.join()
assert child.exitcode == 0
with pytest.raises(StorageError, match="in use by another phone"):
    Phone(*arguments)

with context.Pool(1):
    phone.close()
    assert Phone(*arguments).get_public_key() == phone.get_public_key()
