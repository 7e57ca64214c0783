# Records that fail one at a time

## Problem

A dead node's locks were released by one cluster-wide recovery, which needed every member and every fence.
With further failures that took 16 to 31 s. Every crash and join also froze all records.

## Options

| Option | Why not |
|---|---|
| Each data master erases a dead node's entries, with the old placement | A record stayed at its first opener, which is often the dead holder, and nobody knew who else had entries in it |
| The old recovery with one node absent, and bounds on what that holds | Records in flight between two nodes leave no trace of the absent one. It needs the new placement anyway |
| A record is at its location master or its only user (chosen) | See the costs below |

The chosen design deleted more than it added: forwarding, the location cache and hints, load shedding, the
selection step, and the late-waiter protocol, since a node now sends its unanswered operations before its
marker and the master sorts them. Commit ae94dd9 is the last with the modes `always`, `sticky` and `centralized`, which
[migration-policy.md](migration-policy.md), [recovery-selection.md](recovery-selection.md) and
[late-waiters.md](late-waiters.md) describe.

The release of a dead node's lock, on a file of a healthy master, on a loaded host:

| Further failures | Before | Now |
|---|---|---|
| A second host stops 7 s later; the agent takes 8 s | 16 to 31 s in these three cases | 11.5 s |
| Five more of 13 nodes stop 2.7 s apart | | 5.7 s |
| Another node's agent fails | | 0.1 s |

A record that changes its only user takes four hops instead of three, a node with most of a shared file's traffic no
longer gets the record, and hot records are spread by hash alone. On a loaded host, before registration was added:

| | Before | After |
|---|---|---|
| `office-peak`, processor time per request | 111-115 us | 116-118 us |
| `office-peak`, p50 and p99 of a quiet run | 0.65, 3.0 ms | 0.77, 4.3 ms |
| `private-files`, requests/s | 768,000 in one quiet run | 660,000-688,000 |
| `hot-file` | | Unchanged |
| A crash under `office-peak`, first grant | 91-149 ms | 52-58 ms |

## What was not obvious

- A version uses the current view's generation, not its bucket's. A dead user takes its sequence number with it.
- Items between origins (hand-offs, link notices, confirmations) are void after any view. Entry IDs therefore
  need no incarnation. A link update repeats itself, because a node that has reported must not acknowledge it.
- The master drops a batch while the record is at its sender. That batch must not share a message with the return.
- A deletion's copy stands for one node's claim, on one FIFO link. Copies sent by whoever updates the link can
  arrive out of order, and a stale one would delete a file that was undeleted.
- An adopted deletion must close after the clients' repeated closes. The simulator found a close that was
  acknowledged while the adopter was still unlinking.
- The simulator's storage and clients needed no change, and the Spin model was written after the code, not before.

## Registration

With the above, an evicted node's buckets waited for its death, so a failed fence agent still stopped one new
file in N, and soon every client. A master now registers the keys that it uses with one fixed witness.

- The witness starts anew in each view, and its set counts only if it has the master's marker of that view. This
  needs no protocol that repairs the registrations after a witness's death: the takeover then waits as before.
- A fixed witness that is silent delays its master's first uses until its eviction. That is no worse than the silent
  node's own buckets, as long as a takeover needs an eviction.
- A bound is the whole key. At first probes registered too. With one of five nodes unfenced, creates then stopped in
  4 of the 20 directories in which it had just created a file. A probe is now confirmed instead; that is not modelled.

## The remaining steps

A silent node still blocked its buckets for 3 s, and its migrated and registered keys until it was dead.
[Takeover at a suspicion](takeover-at-suspicion.md) has since taken the first four of these steps.

1. **Bounds for migrated records.** Do not migrate for an open that shares reading; delegate at once. The
   suspended operations then let other readers pass.
2. **Scopes instead of whole keys** in registrations, which the new master would store as delegations of the absent
   node. An old master must hand over such bounds too, so that a second takeover need not wait for an unfenced node.
3. **Takeover at a suspicion.** `BucketMap` follows views alone. Either a view marks a suspect, or the generation
   gets a round. A suspected master must have its refusals to its own clients confirmed, and a
   registration needs a timeout and another witness.
4. **Adoption**, so that a handover rebuilds no bucket. Until then the source probes all members first, which
   leaves a window of some milliseconds in which a new silence stops every bucket until that node's death.
5. Operations are still Protocol Buffers messages, not a `std::variant`.

## A retained record can have a second claim

A master asserted that no other node has a claim on a record that its user retains. About one simulator
seed in 4,000 aborted a survivor there, after a single crash: the old master had applied one node's close
and migrated the record to another, and its reply to the close was lost. A reverted handover left an
empty record with the same effect, and an adopted deletion can too.

| Option | Verdict |
|---|---|
| Retain no record | Simplest, but a handover's rebuild would send every claim of every node |
| Drop the closing claim | Loses an adopted deletion, which is such a claim |
| Keep the rebuilt record beside the migration, and merge it when the record returns | Chosen. The repeated close recalls the record, so nothing waits longer than before |
