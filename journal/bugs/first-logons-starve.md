# First domain logons starved on some nodes

**Found by** an independent test of six first logons per second through six nodes at 5 ms per call. Up to 79 of 300 were reset after 20 s.

**Cause.** All identity transactions compare one revision, and the same nodes always won.

**Fix.** A node that has committed a batch waits until no other has committed for three times its own commit's duration, or for 10 s. With 1.5 times, the longest logon still took 16 s, and now it takes 9 s.

**Cost.** A first logon directly after another on the same node waits that long. The rounds still grow with the number of nodes; one node that commits for all would avoid that.

**Test.** None in the project: it needs six nodes, a controller and a measured time.
