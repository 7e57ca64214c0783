# Moving public addresses

**Problem.** Addresses must follow healthy nodes evenly, never have two live holders, and return to a
restarted node without costing a healthy client its locks. A client must also be able to ask for one
particular node.

## Decisions

- **A fixed address per node, beside its home address.** The first design reached node N through its
  home address. That contradicts "an address in use does not move": right after a restart the home
  address can be elsewhere indefinitely.
- **A release refers to one log index.** The master can append the move only directly after that
  state. If it dies between the release and the append, the next view makes the move impossible, and
  the holder takes the address back. No timeout is involved. Session handover fits at the same point:
  where the holder now refuses to release a used address, it would copy the sessions, tagged with
  that index. Drain is a holder that reports itself ineligible.
- **Only the master appends.** Letting each holder append its own release saves a round trip, but
  holders that know different things about use would plan conflicting moves. Not built.
- **Greedy placement.** It equals an exhaustive search in evenness and number of moves on 500 random
  cases (`plan_test.cc`). It counts addresses and ignores subnets, unlike CTDB's LCP2.
- **Use is judged by connections, not by sessions**, so that every front end gets the rule from the
  platform, and a client that is still authenticating counts. A reset counts for 15 s, which covers
  the 10 s in which its session can be resumed.
- **A cold start waits 3 s for home nodes.** Otherwise the first node takes all addresses, and the
  clients that were already retrying pin them there.
- **Loopback takeover uses `SO_REUSEPORT` with a filter that selects the newer socket.** With the kill
  timer off, a paused process that was declared dead still has its listener, and a plain `bind` fails.
- **Netlink calls run on worker threads**, since they wait for a kernel lock that any interface change
  on the host can hold.
