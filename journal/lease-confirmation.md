# Confirming the lease on a virtual machine

## The problem

A virtual machine can resume from a pause that neither of its clocks shows. Its lease then seems valid for up to 3 s, although it
was declared dead, and it granted a lock that another node's client held. [No local check can tell](bugs/paused-machine-grants-lock.md):
the node must read something outside the machine between a decision and its answer.

## Who confirms

| Option | Verdict |
|---|---|
| A fence that powers the machine off | Sufficient, and free. But the CephFS fence cannot, an agent's metadata does not prove it, and `confirm-dead` bypasses it. So it is the reason to set `confirm_lease = false`, and not detected |
| One peer, in a round trip of about 0.1 ms | The first plan, and wrong. Machines of one hypervisor or datastore pause together, and then confirm each other. It is the mutation `CONFIRMED_BY_PEER` of `tests/model/confirmation.pml` |
| A majority, or all members | The same fault. The storage arbitrates, so a minority, or a node that was no member, can declare all the paused ones dead |
| A renewal of the lease | Right, but a write and a broadcast of heartbeats for each batch |
| **A read of the revocation block** | Chosen. Every end of a lease is preceded by its revocation or by the fence, and the read shows either. It needs no clock |

One read is in progress at a time, and all checks that begin meanwhile share the next. A check cannot share the read in
progress (`EARLIER_CONFIRMATION_COUNTS`), or one from before its decision (`CONFIRMED_BEFORE_DECISION`).

## Where

| Option | Verdict |
|---|---|
| Hold all output to clients until a confirmation | One place, but it would also hold `godwit status` during a storage outage, and the simulator does not run that layer |
| **Inside the existing lease check** | Chosen. Every answer that depends on cluster state already awaits it. `IsValid` is then always false, so a new caller is safe by default, and internal users call `HasTimeLeft` |

The first version left reads of persistent data to the clocks. The simulator, whose clocks now omit some pauses, found a dead node that accepted
logons in 8 of 1,500 seeds. It also showed that such a node keeps its public addresses until its next renewal fails. It answers nothing
at them, and no clock can prevent it.

It is off under `process` fencing, and under `cephfs` if all nodes have loopback addresses: the nodes of one host pause together. It is off
on a physical x86 machine, whose boot clock includes a suspension.

## Cost

| Load on CephFS, `hot-file` | Off | On |
|---|---|---|
| One client's lock, median in ms | 0.033, 0.033, 0.034 | 0.46, 0.41, 0.39 |
| The same, p99 | 0.11, 0.09, 0.07 | 7.4, 6.7, 3.7 |
| 200 clients, thousands of requests per second | 41, 30, 129 | 31, 39, 49 |
| The same, the nodes' processor time per request in us | 34, 33, 38 | 51, 42, 40 |

These are alternating runs of `scripts/benchmark.py --storage cephfs --set cluster.confirm_lease=...` with four nodes. Other work
kept the host's load average above 100 on 32 cores, which explains the tails and the spread. The worst case is the first row: a lock
that needed no message now takes one read from an OSD.

Each request of an SMB compound makes its own check. One check per compound would remove that multiple. A lock, an unlock and a close
[no longer make two](cephfs-metadata-requests.md#what-each-change-gained).

**Tests.** `test_resumed_node_without_peers_and_storage_grants_nothing[boot,wall-true]`, which was an expected failure, `NodeLeaseTest`, the
Spin model, and the simulator's counter `host.dead_node_resumed_unaware`.
