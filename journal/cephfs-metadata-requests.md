# Requests to CephFS's metadata server

## The question for separate machines

On one host the metadata server (MDS) shares its cores with the nodes, and a round trip takes 20 us. So that host shows counts, but not
what a revocation of capabilities or a serial lookup costs. With round trips of a millisecond and an MDS that has its own machine, what part of the
probe's rate do four nodes serve, how long do 800 users load an assembly, and does closing an idle editor's descriptor gain or lose?
