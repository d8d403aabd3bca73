# Python printed "Event loop is closed" after a cancelled call

**Found by** a tester's stress script, in the check of [python-abort-after-a-call.md](python-abort-after-a-call.md).

**How it showed.** 66 of 555 programs that ended during calls printed an ignored `RuntimeError`, and exited with status 0.

**Cause.** A callback can outlast its call, and thus the event loop that `asyncio.run` closes. UniFFI's callback does not expect a closed loop.

**Fix.** The package replaces that callback by one that ignores a closed loop.

**Cost.** The replacement uses private names of UniFFI's generated code, whose version is pinned.

**Test.** `test_callback_to_a_closed_event_loop_reports_no_error`.
