# A drain or a failback reset a slow logon

**Found by** an independent test of [the fix for repeated wrong passwords](one-client-disconnected-its-address.md), which
caused it. It was never released.

**Symptom.** A logon with the right password that took more than 1.2 s lost its connection. Release 0.4.0 waited for it.

**Cause.** Each move reset the logons in progress from its second attempt on, also a failback, whose address can stay.

**Fix.** Only a drain resets them, from its fourth attempt on, after about 4.6 s, and in a stop's last repetition.

**Cost.** Beside repeated wrong passwords, the other clients pause three times, for up to 1.6 s, and a failback is postponed.

**Test.** `test_drain_waits_for_a_slow_logon` in tests/integration/smb/test_unmovable_clients.py.
