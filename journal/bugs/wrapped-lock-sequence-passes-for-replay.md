# After a crash, a lock request passed for a replay, and two clients held the lock

**Found by** an [independent check](../independent-check-of-speed-work.md) of histories (a model). 0.4.0 has it too.

**Symptom.** A durable or persistent handle polled for another client's lock, and its node crashed. If 15, 31 or so on of its requests had
been refused since its last success, the next one got `SUCCESS` without the lock.

**Cause.** A lock sequence number has four bits. A request with another number erases the latest successful one, but a refusal did not
update the backup, from which the handle was restored with that number.

**Fix.** A refusal that has erased a number awaits the backup's update.

**Cost.** One round trip for the first refusal after a success, and only for a handle with a backup and sequence numbers.

**Test.** `RefusalsThatWrapTheSequenceNumberMakeNoReplay`.
