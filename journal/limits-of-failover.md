# What no failover can promise

Each section gives two executions that a server cannot tell apart, or the cost that excludes a fix.

## Request order counts from the interim answer

Node A has a file's record, or a delegation of one of its locks. A client of node B requests that lock at time T, and the file's
master is silent. At T + d, a client of A requests it. Compare that with the execution in which B's client sent nothing. Until
a message that B sent after T reaches A, by any path, A's state and input are equal in both. In the second execution A must grant,
so it also grants in the first, ahead of B's request.

| Way out | Why it is none |
|---|---|
| B asks every node to stop granting when its master does not answer | It shortens d to B's timeout plus a message, and the link from B to A can fail too |
| A asks the master before each grant | No record could migrate and no lock be delegated, which is the design's purpose. A silent master would then stop A, although A's grants need nothing from it |
| A's right to grant expires unless the master renews it | d is then that interval, and every node renews every record |

The interim answer is the first event that proves that A knows: the master sends it only after A has returned the record or the
delegation. From then on the order holds through any failure. The former expected failure demanded the impossible order;
`test_delegate_grants_nothing_ahead_of_a_queued_request_whose_master_fails` asserts the promised one.

The same holds if a failed link loses the request on its way to a working master. That master queues a later request, and can grant it, as in the execution without the
first. If the link loses only the interim answer, and the master then fails, the survivors have the same state and input as if it had lost the request. They must then respect the position that
the later request was promised. Clocks could often put the first one ahead, but no client could rely on that, because it cannot tell which message was lost. `test_order_counts_from_the_interim_answer` has both cases.

## A power switch and two failed members

An agent takes S seconds, and only the member that runs it learns of its success. If that member fails just before, the survivors
cannot tell a fenced host from one that still writes, so they need an agent of their own. To release within 15 s whichever K members fail,
K + 1 agents must have started by 15 s - S. For every K, that means an agent on every member.

A power switch executes one command at a time, and cannot withdraw a queued one. With an agent on every member, the next failed node's command waits behind
all of them: its release took 17.8 s instead of 7.4 s ([measured](bugs/fence-restarts-with-master.md)), so P3 breaks for two failures instead of
three. A late command could also power off the readmitted host. With such a switch and a slow agent, every choice of K thus breaks P3 in some
execution. K = 1 stays, and a third member starts again when both have failed (`test_third_member_repeats_a_fence_whose_two_members_have_failed`).

The argument needs the queue. A CephFS blocklist has none: the command names one mount and is idempotent. So under `cephfs`, every member
runs the agent from 3 s after the eviction, which covers agents of up to 8 s (`SlowCephFsFenceSurvivesTheFailureOfBothMembersThatBeganIt`). An
ordinary fence has ended by then. A `command` agent does not say whether its device queues, so it counts as a power switch.

## Virtual machines after a power loss

In one execution all machines lose power and boot again. In the other they are paused, each with a write in its kernel, and a second hypervisor starts copies of their disks with the same UUIDs. The new
processes have the same local files, storage and network in both. Serving in the first means serving in the second, where the originals can resume and write over newer data.
Only an action outside the machines separates the two. A fence ends the original or, in the first execution, the machine that is named, which a cluster of one or an agent without `reboot` cannot undo.

| Way out | Why it is none |
|---|---|
| The hypervisor's generation ID | It changes at a restore of a snapshot, but says nothing of whether the original still exists |
| Waiting for any time | A pause has no bound |
| A fence of the storage, as on CephFS | It works, and is the `cephfs` method. `command` is for storage without one |

`test_virtual_machines_without_a_power_cycle_await_their_death_files` asserts the refusal and the documented remedy.

## A silent CephFS client that is no member

P1 needs a release to follow an entry of the log, which is a change on the storage. The metadata server makes a change wait for every client that has cached what it changes. A reader of the cluster directory can have
cached any of it, so preallocated files or another directory do not help: a backup reads those too. Only the eviction of that client ends the wait. A node cannot know which client it waits for, and a blocklist entry
would discard that host's unrelated writes. So this is the assumption that the storage answers. A CephX key whose path excludes the cluster directory prevents it.

## Blocked calls on one FUSE mount

A FUSE server has T threads, a blocked call keeps one, and neither T nor whether a call will block is visible to the caller. A node that permits K calls at once stalls other files when K are blocked. With K >= T, T blocked
files also stall its lease, which costs its clients' locks instead of time. So every K has a number of blocked files that delays the others, and K = 5 leaves libfuse's default of 10 a margin for a second node and for calls by path.
A second mount for the cluster directory removes the limit, because the lease then has its own threads.

## A directory's deletion or change of permissions beside a silent node

A node answers from its cached paths without a message, for as long as it has a lease. Let it be cut off from its peers but not from its clients, with a directory in such a path. If another node
deleted that directory, or closed it to a user, and acknowledged that at once, the silent node would afterwards still admit the user to the files below. The others cannot tell this from a node that has crashed,
so the change waits until that lease has ended. It needs no fence, because no write depends on it. The alternative is a message per directory of every path. If the silent node also managed the parent, only it knew which
of the parent's entries it had cached, and [its bound](silent-node-at-peak.md#bounds-of-claims-and-holds) names the parent alone.

## Waits that remain

| Wait | Why it stays |
|---|---|
| A silent node delays what conflicts with its clients' use of the last 10 s, also if they have released it | It may grant that again without a message. Nobody can tell whether it has |
| A request waits for two failed nodes in turn, for 18 s with a slow agent | P3 counts from each node's own failure, and P4 permits the wait. Where the second node may hold the lock or be removing the name, P1 needs its fence. [The other cases](bugs/requests-wait-for-second-fence.md) are open |
| A full CephFS pool stops releases | P1 needs an entry of the log, and CephFS reserves no space for one. Only a pool of its own, on devices that the data cannot fill, avoids it |
| Answers took 22 s on CephFS, from concurrent renames until the next fence | Seen once and not traced. It resembles the metadata server's deadlock, which is a failure of the storage |
| One node in six can be degraded, and none of two | A degraded node's work moves to the others, so without a limit an overload would drain one node after another. Of two nodes, neither can tell whose messages are slow |
| A node whose renewals are fast, but whose other storage calls are slow, is not degraded | Those calls' times depend on its clients' files and load, which would move with them. Clients without a public address cannot be moved |
| A hypervisor that hides from the processor's flags leaves `confirm_lease` off | Its guest is meant to equal a physical machine, so only the administrator can set that option. With it, an answer can still be paused after its last check, which is a delay that the network could cause too |
