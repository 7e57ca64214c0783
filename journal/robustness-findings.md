# Robustness findings

Defects found by review and by tests at the limits, each with its regression test.

## Descriptor exhaustion, and opens blocked by a silent node

With `ulimit -n 1024`, ending a session with 3,000 newly written files failed with
`INSUFFICIENT_RESOURCES`: 512 concurrent closes each reopened the file and its parent to sync the
name. Only opens had a limit, a fixed 1,024. That limit was a defect too: opens that waited for a
silent node filled it, and then blocked opens of every other file.

| Option | Verdict |
|---|---|
| One semaphore for all operations | Bounds descriptors but makes the blocking worse, and deadlocks when the holder of a name lock needs a permit that its waiters have |
| A limit per key | Helps with one hot file. But a silent node is the location master of 1/N of all keys |
| Never hold a descriptor across a message | Costs another lookup in every open, and no longer keeps the inode number from being reused |
| Revocable permits | Chosen |

`DescriptorBudget` counts operations' permits, cached descriptors and descriptors that await their
batched close. A permit is revocable while its operation waits for other nodes. It is revoked only if
that wait has lasted 2 to 4 ms and another operation needs it. The operation later looks its path up
again and compares identities. The common path has no further system call or message.

A permit is not revocable after a rename or unlink has changed the storage, or during the creation of
a read-only file, which could not be reopened for writing. Share roots are not counted.

The first version passed its unit tests, and the simulator crashed at seed 70: a rename to the file's
own name went on to the directory sync with revoked descriptors. The simulator now runs with a small
budget and requires revocations to occur. Tests: `DescriptorLimitTest`,
`test_logoff_saves_more_files_than_the_node_has_descriptors`.

## Logoff answered too early

Logoff closed the handles in the session's table. A handle that is being opened or closed, or that a
request by path uses, is not in it. Logoff and tree disconnect now also wait for the operations that
began before them. Tests: `LogoffWaitsForAConcurrentOpen`, `LogoffWaitsForAConcurrentClose`, and the
`request` fuzzer.

## A member with heartbeats but no answers

Heartbeats have their own connection, so they say nothing about the reliable link. TCP's user timeout
misses a relay that accepts data and drops it, and nothing acted on a link that never reconnected.

The transport now replaces a connection after 3 s without progress, and reports a stall after 6 s or
beyond 512 MiB of unacknowledged messages. Evicting the peer on that report would let a node with a
broken interface evict healthy ones. Instead the daemon drops that peer's heartbeats, so the rules for
partial partitions choose who leaves, and keep it out until the link works.

A commit step has a timeout of 30 s, after which the master evicts the members that owe an answer,
itself included. Time without a lease does not count, since an outage of the whole storage must cost no
lock. For a hung local disk, eviction alone would repeat at every rejoin, so a node that has not
loaded its replica after 10 s starts from the log. Tests: `test_degraded_nodes.py`, `TransportTest`,
`CommitFailureTest`.

## Refusals without a cause

A non-blocking lock that I/O delayed made later conflicting requests fail, although a recovery or a
close could still end it without a grant. Those requests are now delayed behind it, and refused only
once it is granted. This changes a rule, so the naive model in `range_model_test.cc` changed with it.
Test: `DelayedNonBlockingLockCausesNoRefusalUntilItIsGranted`.

An open that loses a race with a rename still holds its share mode on the renamed file until it has
checked the name again. **This is not fixed**; docs/file-semantics.md states the limit.

| Option | Why not |
|---|---|
| Take the name lock in every open, or confirm each open to the data master | Another message on the common path |
| Let the record remember former names | It can be vacuumed or rebuilt while the open is in flight |
| Ask the holder's node before every refusal | A silent holder would delay sharing violations for seconds |
| Keep the handle, as if the open preceded the rename | The open may deny delete access, and the rename would then have failed |

## Restart loop

The local supervisor restarted a node that refused to serve once a second, and `cluster start` waited
60 s before it showed the cause. A refusal at the first start now fails the command at once. Later ones
are retried at intervals that double up to 32 s; giving up would keep the node down after its storage
returns. Tests: `test_degraded_nodes.py`.

## Found by using the product

- A failing fence agent that printed its parameters put the fence password into the log and into
  `godwit status`, and a configuration error printed an unquoted numeric password. Both are masked now.
  Tests: `test_secrets.py`.
- A share at the mount point of a second file system was served from the empty local directory when
  that file system was not mounted. The share now records that it is a mount point. Recording its
  root's inode number instead would refuse storage that was restored from a copy. Test:
  `test_an_unmounted_share_is_not_served_from_the_local_disk`.

## Fuzzers and sanitizers

The first runs found no defect: 400,000 inputs for `frame`, 2.5 million for `log`, 1.1 million for
`path` and 113,000 for `request`, each from an empty corpus. Neither ASan with UBSan nor TSan reported
anything.

Under TSan, `RandomFaultTest` had grown to 10 GB after 200 s. TSan did not know of the simulator's
fibers, so they shared one shadow call stack. With the switches announced it passes in 147 s and 0.8 GB.

One integration test failed under TSan, in 4 of 6 runs: files were still open after `godwit-bench hold`
had exited. It looked like an early logoff, but SIGTERM had interrupted the program's wait for its
workers. With that wait repeated after `EINTR`, 8 of 8 runs pass.
