# The full size on separate machines

## Questions that one host cannot answer

On one host the nodes, the clients and the storage share 32 cores, and a round trip takes 20 us.

1. What rate and p99 do 24 nodes keep on their own machines and on CephFS, with 30,000 desktops? Where does the time go, and what
   breaks first?
2. Do that rate and P3 hold through a partition and a power loss?
3. On four machines, how far is Godwit from the storage's own limit, and from Samba with CTDB?
4. With 128 nodes, how do the time from a crash to the first grant and an idle node's processor time compare with those of 24?
