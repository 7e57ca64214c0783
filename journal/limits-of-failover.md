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
