# `doctor` reported a healthy node as silent

**Found by** a developer (a model): `test_doctor_answers_for_a_thousand_shares` failed once in a full, parallel test run.

**Symptom.** `doctor` exited with 10 and "it did not answer", and omitted that node's real problems. It takes only 100 shares on storage with 5 ms per call.

**Cause.** A member examined all shares, one after the other, for one response that was due within 3 s. The test of the volumes had the same mistake, with 20 s.
An earlier fix had only made each share cheaper.

**Fix.** A member answers after 1 s with the key at which to continue, and the timeout applies to each such batch.

**Cost.** Beside a silent node, each further batch takes 3 s.

**Test.** `test_doctor_examines_every_share_on_slow_storage`. The intermittent failure's own output was not kept, so that this was its cause is an inference.

A tester (a model) then showed that one blocked share hid all of a node's findings, so that `doctor` printed `ok storage`. The host's findings, which name that share,
now have a batch of their own (`test_doctor_names_a_blocked_share`).
