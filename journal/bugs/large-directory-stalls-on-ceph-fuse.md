# Requests in a large directory stall on ceph-fuse

**Found by** runs on 24 machines, and [traced there](../faults-at-full-size.md#the-stalls-of-a-minute).

**Symptom.** In a busy directory of 30,000 entries, opens and stats take over 60 s, so their clients reset the connection. That needs no fault, but
is more frequent after one. A listing takes 1 to 5 minutes.

**Cause.** The kernel sends `ceph-fuse` 16.2 one uncached lookup or one part of a listing per directory at a time. A slow lookup therefore delays all
others there, and a node that gets more of them than one per round trip falls behind without limit. By the code, a scan waits in that queue
once for each part, and a request for an absent name waits for the scan (`QueryServer::AwaitScan`).

**Open.** No fix was tried. The queue is in the kernel, so libcephfs or the kernel's own client would avoid it. Holding a node's lookups back during its scan
would shorten only the waits for absent names.

**Expected failure.** `test_slow_lookup_delays_no_other_file_of_its_directory`.
