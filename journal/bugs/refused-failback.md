# A refused failback starved its session, and failed every maintenance command

**Found by** an independent tester (a model) of maintenance.

**Symptom.** A node returned without one volume, so a session stayed elsewhere. `node drain`, `enable` and `restart` of any node then timed
out. A later stop of the session's node made no attempt to move it while another session was busy, and lost it.

**Cause.** The failback counted as a pending move forever. Each refusal also added to the session's failure count, and a round takes only the
sessions with the fewest failures.

**Fix.** On a serving node, a refused session stops counting as pending after four failures; its failback is still retried. The counts are
reset when the node starts or stops serving.

**Tests.** Two with `refused_failback` in their names, in tests/storage/test_moves_with_unavailable_volumes.py.
