# Another client's open in progress cost a durable handle its locks

**Found by** a reviewer (a model) of the tests: `test_opens_that_wait_during_a_stop_take_no_lock` failed in 17 of 128 parallel runs.

**Symptom.** After a forced drain or a stop, a reconnection got `OBJECT_NAME_NOT_FOUND`, although the open of that file was waiting for it.

**Cause.** A node adopts no lease that conflicts with its own handles, and counted an open that its master had not answered yet. That refusal was final, and a stopping node
offers each handle once.

**Fix.** While such an open is undecided, the adoption is repeated.

**Cost.** A reconnection through that node waits for the master's answer, which its own adoption needs too.

**Tests.** `test_open_in_progress_fails_no_reconnection_through_its_node` failed in 6 of 6 runs before. The first test then passed in 80 of 80.
