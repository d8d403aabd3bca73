"""Opens a phone, forks a child that lives until its input ends, and is killed. Arguments: DEPLOYMENT STATE_DIRECTORY"""

import os
import signal
import sys
from pathlib import Path

from duet_sdk import Phone

phone = Phone(Path(sys.argv[1]).read_text(), sys.argv[2])
if os.fork() == 0:
    # The parent is killed only after the child's fork handlers have run.
    os.kill(os.getppid(), signal.SIGKILL)
    sys.stdin.read()
    os._exit(0)
os.wait()
