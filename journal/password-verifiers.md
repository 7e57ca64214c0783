# Password verifiers

**Problem.** Stored passwords need a slow hash, but when a node fails, 1,250 clients log on at once
on nodes that have never seen them, and a flood of wrong passwords must not delay them.

| Option | Mass logon of distinct users | Flood of wrong passwords |
|---|---|---|
| scrypt for every logon, in a bounded queue | One slow hash each | Fills the queue |
| The same, with a cache of verified passwords per node | Still one each: after a failover the cache is on the dead node | Fills the queue for every user who is not cached |
| **A replicated HMAC under a cluster secret, and scrypt as a fallback** | One HMAC each | One HMAC each |

The options were compared by reasoning; only the third was built.

A fast verifier looks like a loss of security, but NTLMv2 already requires the unsalted NT hash,
which is stored encrypted under the same secret. Whoever has the secret and the data has a fast hash
either way. Whoever has only the data, such as a backup or the shared storage, has only scrypt.

scrypt stays because the secret can be lost, and a backup can be restored into a cluster with another
one. Each verifier names its secret, so a wrong password under the current secret is refused without
a slow hash. Under another secret the second option applies, with its weakness.

The 250 ms delay of a failure hides whether the user exists. It does not limit a client that stops
waiting and reconnects. Limiting that needs a lockout, which would let anybody lock a user out.

## The flood test measured Python

The first integration test sent 1,000 wrong passwords from 100 threads, and expected one more thread to
log on more than 10 times meanwhile. It failed twice, with 4 and 6. The node was not the cause: in three
runs on a busy host, a separate process logged on 730 to 763 times during the flood, while that thread
managed 15 to 21. The test process used 20 s of processor time and the node 4. All 101 threads waited for
the interpreter lock, so each got about 10 logons, whether or not its answers were delayed.

The test now has one thread and checks order: a logon and a lock complete while 100 earlier failures are
unanswered. All 100 were, in every round, also with 16 busy loops on the test's 2 cores. With a node that was
changed to let logons wait for pending failures, none was.

## One revision for all identity data

Every change of a user, mapping or share compares and replaces one random revision. Comparing only
the keys that a change reads would allow more concurrency, but "one administrator remains" and "a
removed user is on no list" span keys. Such changes are rare. Each node queues its own, so at most
one per node competes in a round, and one of them wins.

## One group per share

With a UID and a private group per user, a user on the write list could not change a colleague's file.
Mode 0777 would fix that, and open the files to every local account. Instead all users access a share
with the group of its directory, and new entries inherit their parent's permission bits.
