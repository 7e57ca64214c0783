# `/health` ignored a failed probe

**Found by:** an independent tester (a model) that followed up other testers' leads.

**Symptom:** It answered 200 on a node whose share's mount failed every call, and for a full volume whose first
share's directory was missing.

**Cause:** Only one directory of each file system was probed, and its error was never read.

**Fix:** Every share is probed, one at a time for each file system, and checked for its volume ID. A failure gives 503
`storage unavailable`.

**Cost:** Each request probes every share. A share whose directory is deleted makes all nodes report 503 until it is
removed.

**Test:** tests/integration/administration/test_storage_health.py.
