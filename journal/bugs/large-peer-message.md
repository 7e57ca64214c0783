# A large peer message aborted its sender, and a large recovery stalled a link

**Found by** a review of the journal, and reproduced on the transport alone. On real nodes the loops became too slow first:
see [the requests that got their node evicted](busy-loop-counts-as-stuck.md).

**Cause.** A message above 256 MiB failed a check, and one file's claims could reach that with the paths of its renamed
links. A sender also gave up on a peer as soon as 512 MiB were queued, although a recovery queues all of its reports before
the first can be acknowledged.

**Fix.** A file has at most 1,024 open links, so their states take about 12 MiB. The maximum of a message is that of protobuf,
2 GiB. A queue above 512 MiB is discarded only after it has made no progress for as long as stalls a link. A link also makes
progress while its receiver is still handling the peer's earlier messages.

**Cost.** A queue can grow for 6 s, or 30 s under overload, before it is discarded.

**Tests.** `AMessageAbove256MibIsQueued`, `ABurstAboveTheQueueLimitIsDelivered` and
`AnOverflowWithoutProgressFreesTheQueueAndStallsTheLink` in `tests/unit/platform/transport_test.cc`. The last replaces a test that
required the immediate discard.
