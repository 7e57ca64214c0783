# Slow storage ended moves that were progressing

**Found by** an independent test of the limits.

**Symptom.** At 5 ms per call, a restart disconnected all clients if the destination had not opened the share, if they
had 5,000 written files, or if they were 9,000. At 20 ms, SIGTERM lost the native sessions that remained after 30 s.

**Cause.** A probe's timeout counted as a refusal. All syncs started at once, and had 2 s. The destination opened the
share for each session. The stop's timeout ignored progress.

**Fix.** The probe tells a timeout from a failure. At most 32 syncs run, for as long as they progress, and that time
counts for no timeout. The destination opens each root once. A stop continues while sessions or syncs end.

**Cost.** SIGTERM can take longer than 30 s.

**Test.** The tests `StopWaits…` and `DestinationOpensTheShareOnceForAllSessions` in
tests/simulation/cluster/maintenance_test.cc.
