# A refusal waits until its cause is a claim

## Problem

The `partition-partial` fault test reported two `FILE_LOCK_CONFLICT` answers without a cause. The
data master had granted a lock, but the partition held the grant back from its origin. The lock
refused a read and a write. Its client then cancelled, the recovery dropped the grant, and the request
ended as `CANCELLED`. No order of the answered requests explains those refusals.

Recovery from claims allows this for every kind of grant, opens included. We had noticed that while
designing it, and wrongly judged it too rare to matter.

## Options

Compared by argument; only the last was built.

| Option | Objection |
|---|---|
| Let the checker count an undecided request as a cause | Operations would not be linearizable |
| The data master awaits an acknowledgement of each grant | One more message per grant, on the common path |
| The data master holds refusals until its earlier messages are acknowledged | One silent node stalls every batch on a hot file that contains a refusal |
| The refusal names one blocking entry, and the refused origin confirms it with that entry's origin | A round trip per refusal |

## Decision

The last, with a watermark that removes most round trips: entry IDs increase, and each record message
carries the sender's lowest pending ID. The remaining cost is that a refusal caused by an unconfirmed
grant of a silent node waits for the recovery, after which the request is repeated.
