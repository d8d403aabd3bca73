# A phone without retries never trained again

**Found by** a tester that is a language model, on real processes.

**How it showed.** With `retry_timeout_ms = 0`, every session after the first reported a published version as not published.

**Cause.** The timeout cancelled the first poll.

**Fix.** The wait lasts until the timeout and until one poll has ended.

**Cost.** A wait can exceed a short timeout by one poll.

**Test.** `a_phone_without_retries_finds_its_last_upload_published`.
