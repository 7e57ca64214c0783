# Balancing clients under one name

## The problem

DNS spreads desktops over the public addresses, and they stay logged on for days. An added node therefore got no
clients, and the placement counted addresses, whatever their clients.

| Option | Why not |
|---|---|
| Move single connections | A host cannot share an address with another. It would need a load balancer in front |
| Redirect clients with the witness service or DFS | Only Windows follows, and only for some shares or at its next logon |
| Weigh requests or processor time | They change by the second, and each move pauses its clients. The number of clients changes by the hour |
| Move addresses, weighed by their SMB clients | Chosen. The precision is one address, so a node needs about four |

Native sessions do not count, because they leave an address in its move.

## No oscillation, without history

A home and an even load compete. The first design let an address return whenever both nodes stayed near the mean, which
would have undone `godwit cluster rebalance` at once. Remembering the balancer's moves needs state that survives the master.

The rule compares only the two nodes. The *gain* of a move is the source's load minus the destination's load afterwards.
An address leaves for a gain of one margin (5% of the mean, at least 8 clients), and returns home unless that loses half
a margin. Each move lowers the sum of the squared loads plus 1.5 margins for each client away from home, so the plans
converge, and the reverse of a move needs a change of half a margin. `plan_test.cc` checks both on 500 random clusters.

A node must also be 15% from the mean, except for the command. With four equal addresses per node, the 25th node gets
three, which is 22% below the mean. A fourth would only make another node the smallest.

An address in transit is pinned to its holder, so a plan during the move would send further addresses to the same node.
Holders therefore report a move in progress, and the plan pauses. That also keeps a returning node from importing from
four nodes at once.

## Found with real clients

- Two addresses moved while 120 clients logged on evenly, because the nodes' reports were up to a second apart. Only
  moves home are now planned for 2 s after an address's clients have changed by a tenth.
- A returning node took its addresses in their order, two of them from one node, which cost two further moves. It now
  takes the one with the largest gain first.
- With 24 nodes, a returning node first got a foreign address and later gave it back, because the holders of its own had
  not reported yet. Other moves than those home now wait for every member's report.
- For the same reason, a second address went home from a node that had become even, while a busier node's report was in transit, and one
  had to leave again. `test_balancing.py` failed in 1 of 64 runs with random pauses of the daemons. Moves home now wait for the report
  of each node that holds a foreign address.
