# A moved handle lost its file's rename, replacement or deletion

**Found by** an independent tester (a model) of recorded histories. The answer to an adoption was delayed, another client renamed the file, and the master paused
for 1 s. Every read and write of the moved handle then failed. After a deletion, the file remained.

**Cause.** After the adoption the record has only the destination's entry, so only that node got the link notice. Without the answer it reports no claim, and the takeover
used the source's, which lacked the link state.

**Fix.** The destination acknowledges no notice for a file while its adoption is unanswered, unless the source is evicted. The updater therefore still has its claim
at such a takeover, and repeats the notices after it.

**Rejected.** Reporting a link state without an open: if the source dies, the record keeps it for ever. Keeping the source's entry until its discard: every later
update would wait for a source that has become silent.

**Cost.** An update of a moving file waits for that answer, or for the takeover.

**Tests.** `UnansweredAdoptionTest`. The tester's three cases pass once they no longer expect the change to be answered before the takeover. No Spin model has a handover.
