# A node that lost packets delayed other nodes' requests beyond 15 s

**Found by** runs on separate hosts, and again by the independent check: with 45% input loss on one of five nodes, two opens on a
healthy node took 15.7 s.

**Cause.** Only 3 s of unbroken silence evicted a member. The node was suspected and returned eight times in 12 s, and each
change restarted the recovery's timeout.

**Failed attempts.** This is open. A member was evicted if the network, and no pause, had delayed the heartbeats on most of its links.
With a threshold of 3 s within 8 s, a request still took 15.1 s, because the busy record link stalls far longer than heartbeats do. With 1 s,
an independent tester (a model) got healthy nodes evicted by downloads on a slow link, and by equal loss on all links. Lost locks are worse than
a late answer, so that was undone. A fix has to judge the record link itself.

**Test.** `tests/promises/check_promises.py --episodes heavy_packet_loss` shows it in some runs.
