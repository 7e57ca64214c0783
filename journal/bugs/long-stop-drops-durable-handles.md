# A stop that had waited for a lock did not hand the durable handles over

**Found by** an independent test, in a [rolling restart of 24 nodes](../faults-at-full-size.md).

**Symptom.** A stop waits for over 30 s, because an SMB client that cannot move has a lock. That client unlocks, or an administrator
runs `node drain --force`, as the log advises. The node then exits within 0.5 s, and its other clients' durable handles are treated as after a
crash. On 24 nodes another client got such a handle's lock 1 s later. On three, another client opened such a handle's file, and
so ended its write caching without a break.

**Cause.** The stop's timeout ran during the wait for the lock, and only its effect was postponed. So no time remained for the
disconnections and the handover, which start when the wait ends. Only a restart that became a stop got a new timeout.

**Fix.** The timeout ends at least 20 s after the last check that found a session for which the stop waits.

**Cost.** A stop that cannot complete after such a wait takes up to 20 s longer.

**Test.** `test_stop_hands_durable_handle_over_after_a_long_wait`.
