# `/health` requests queued beside a blocked volume

**Found by** an independent tester (a model) of earlier leads: 12 concurrent requests took up to 3 s.

**Cause.** Each occupied one of four threads for 1 s, waiting for a probe that was already known to be blocked.

**Fix.** A request waits only for probes that are younger than 1 s.

**Test.** `test_known_blocked_volume_delays_no_request` in `tests/integration/administration/test_storage_health.py`.
