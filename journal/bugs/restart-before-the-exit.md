# A coordinator that starts before its predecessor has exited fails

**Found by** a tester that is a language model, on real processes.

**How it showed.** Of 24 starts straight after SIGTERM, 2 failed with `Database already open`. None failed after the old process had exited, and a second start worked.

**Cause.** The old process still had its log open. The refusal is right, but the procedure for a restart did not say to wait for the exit.

**Fix.** It says so. Only text changed, so there is no test.
