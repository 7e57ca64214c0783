# Records that claims imply

## Problem

With 2 million open files on 24 nodes, the daemons used 631 bytes per file; the target is 512. A
recovery freed and rebuilt every record, although nearly all had one handle, on their data master.

## Options

Single runs on an overloaded host, so only memory and processor time are comparable. The time is per
node, over the 4 s after a kill, and includes the heartbeats of those seconds.

| Step | Bytes per file | Processor time, ms |
|---|---|---|
| Every record built | 631 | 361 |
| A record that equals its data master's claims is only a key | 487 | 180 |
| Also: one lookup per key in the selection, and a cheaper key hash | 488 | 163 |
| Also: prefetching claims (a later commit, and less load) | 480 | 131 |
| That, with mimalloc | 592 | 122 |
| That, with jemalloc | 549 | 126 |

We guessed that the key hash was slow, because it led the profile. It still led after being replaced:
it was the first instruction to touch each claim, and took the cache miss. Hence the prefetch.

After a recovery, resident memory was 586 bytes per file. We attribute that to the selection's
temporary tables, which the allocator keeps for reuse.

[Retained keys](retained-keys.md) later removed most of that work and that memory.
