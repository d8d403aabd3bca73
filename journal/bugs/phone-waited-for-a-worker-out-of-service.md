# A phone waited for a worker that was out of service

**Found by** a language model that read the code, while it looked for the cause of a [fetch of 12.4 s](../failure-detector.md#left). That cause is still unknown.

**How it showed.** A worker that answered pings but not the request kept a phone waiting for all of `response_timeout`, although its operator had cordoned it.

**Cause.** A phone asked another worker about its own only after a late ping.

**Fix.** It also asks once the request has not advanced for a third of `response_timeout`. By default that is 10 s, above the 8 s of backlog that a worker admits.

**Cost.** Such a request opens a second connection, and repeats service discovery at each pong. [A slow link does not count](slow-link-was-taken-for-a-stall.md).

**Test.** `a_request_is_abandoned_if_its_worker_is_out_of_service_and_answers_pings`.
