# Overload is unfair

**Found** in the project's own records.

**How it shows.** On 23 machines single fetches took over two minutes while others were served.

**Cause.** A worker keeps no record of whom it refused, so a retry competes with new requests on equal terms.

**Not fixed.** No fix has been tried.

**Test.** `a_refused_device_is_admitted_before_later_ones` is expected to fail.
