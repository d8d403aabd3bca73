# Permits of expired uploads blocked a device

**How it showed.** In 2 of 2,000 seeds, a phone's valid upload got `overloaded` for over 15 s from a healthy cluster.

**Cause.** An attempt that fails after its [screening](../screening.md) leaves its permit at the primary for 30 s. The retry normally ends it with a block, but an upload
that has expired meanwhile is answered by its ID. With one earlier failed range check, that permit used up the device's `max_device_failures` of 2.

**Fix.** The permit of an upload that is listed or closed no longer counts against one that can still enter a round. Having the worker return permits was rejected:
a killed worker returns none, and a permit that is returned after its check ran would allow unlimited timed checks during an outage.

**Test.** `permits_of_expired_uploads_count_only_against_other_expired_uploads`.
