# Takeover at a suspicion

## Problem

A silent node was the location master of one key in N until its eviction after 3 s, so a client that kept
creating files soon waited for it. The three `isolation-*` scenarios measured waits of 3.5, 8.2 and 18.7 s against
a limit of 0.5 s. Every key that the node had registered, or that had migrated there, was blocked whole until its
death, also for a further reader. With six of seven nodes pausing 2.8 s apart, a release took 17.3 s.

## Who decides that buckets move

| Option | Verdict |
|---|---|
| A view that names a suspect | Gives a total order for free. But on CephFS a silent host can block the log, a blocked append starts the fence agent, and each flap would add entries |
| A generation of (view, round, proposer) | Nodes skip rounds, so one that saw "X absent, X back" and one that saw neither disagree on whether X's buckets have moved. The repair is a counter per node, which makes the rounds redundant |
| A counter per node, merged by maximum (chosen) | No leader, so the recovery master's silence is no special case. States have only a partial order, so "has this bucket moved since the sender's state?" needs the sender's counters |

Counters belong to node IDs and are never removed. A first draft dropped a dead node's counter. Then a node that had
seen one more flap than its peers reported claims to a master that expected none.

## Who knows a silent node's bounds

The earlier witness reported a master's keys only in the view that evicted exactly that master. A second failure
then needed the first node's report, and so its death.

| Option | Verdict |
|---|---|
| Omit at most one marker | A dead node counts as missing until every member has repaired its state, which is the 17 s |
| Each master also registers the absent node's scopes with its witness | A master can change its witness unseen, so the witness cannot tell that its set is complete |
| Every master gets all bounds (chosen) | One broadcast per absence, of about 1/N of all keys. Completeness is then a fact about the absent node, which no later move affects. A joiner gets the bounds from every member, which is redundant |

Two rules followed from counterexamples on paper. `takeover.pml` cannot show either: the first needs four nodes, for which
the search did not finish in a minute, and the second an eviction. A unit test covers the first.

- X returns, and only M hears of it. M grants X a lock, and the others suspect M, and serve its bucket with X's old
  bounds. So a node obtains nothing until all have announced its return.
- With two nodes present, each can hold the other absent and have its complete bounds. So such bounds count only after
  an eviction, which the log orders.

The model was written after the code. The random interleaving test, which got false suspicions and evictions first,
passed 3,000 seeds on the first attempt. The whole-cluster simulator then found three faults, none of which the model can
show:

- A recovery ended while a member was absent or evicted, so a resuming client was told that its moved session was lost.
- A new master adopted a deletion from its own report after it had merged its own claims, so the record lacked the handle.
- An adoption missed a waiter that a bound kept out of the record, and the waiter lost its position.

## Results

`isolation-silent-node` and `isolation-agent-fails` pass. With six of seven nodes pausing 2.8 s apart, a release takes 3.1
to 3.4 s. It takes 5.9 s if the recovery master is the next to fail, and 8.9 s if its successor follows, because only that
node evicts. `isolation-staggered-failures` passed one of three runs: a request that needs several names waited for the
first node's, and then for those that the second had taken meanwhile, for 18.5 s in all.

On FUSE over ext4, one to three unrelated requests still waited in about half of the pauses. The suspected cause is a
reused inode number, whose key still has a bound. A deleted file's record now returns at once, but 5 of 8 pauses still had such
waits afterwards. On CephFS, none did.

## Scopes

A migration with the exact scope of its first operation would cost a round trip for nearly every later kind of
operation. One with the whole record blocks readers. The compromise widens by access class, so only a reader that then
locks or writes pays one more round trip. An idle record returns after 5 to 10 s. Otherwise a node that created a file
an hour ago would block its readers. Neither cost has been measured by itself.

## Deletions

With one copy, 16 of 9,401 acknowledged deletions were undone under overlapping failures.

| Option | Verdict |
|---|---|
| Repair the copy at the suspicion | Shrinks the window from 3 s to 0.3 s, but pairs of kills 10 ms apart remain |
| An attribute on the storage | Survives a total outage, but costs a storage call per deletion, and nobody removes the name until the next open |
| Copies on all members | N messages for each deletion over SMB |
| Four copies (chosen) | Constant cost. A stale copy could now outlive an undeletion, so that goes to all members |

## Handover

A handover rebuilt every bucket, because only a rebuild could change entry IDs. Keeping the IDs and storing a second
origin would have needed a special case wherever an ID names its node, so an adoption renames the entries in place.

The source can no longer take a session back once the destination may have adopted a handle, because a master erases
adopted entries at the destination's death. A separate import step keeps that window to the adoption itself.

Three of 8,000 simulator seeds later showed an overtaken waiter. In two, a handover had moved a request whose queue position
was still in flight, and the destination submitted it again; a session now moves only once its requests are queued. In the
third, a takeover dropped the earlier request's interim answer while the later one had got its own. That remains.

## Large records

A death exported and rebuilt every record with ranges, even one in which the dead node had none. With a million locks on
one file, a client of another file waited 177 ms; with the erasure in place, 6.5 ms. Each figure is from one run on a loaded
host. Such a record still stalls its nodes when its bucket moves or its session is handed over, as does a request with 16,000 ranges.
