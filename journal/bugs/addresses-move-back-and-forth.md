# Public addresses moved back and forth

**Found by** one failure of `test_stop_of_a_drained_node_keeps_locks_without_a_reserve` on a loaded host. One
`node enable` had used up the reserve of log files with seven moves instead of two.

**Cause.** An address is pinned while its connections move, even if it has none. The next plan counted it at its old
holder, which thus seemed to have too many, and moved another. Once both had arrived, the destination had too many, and the
same happened in the other direction. With two of four nodes drained, 40 cycles of draining and enabling a third made 2
to 1,074 moves per `enable`, and only 7 of them the 2 that are needed.

**Fix.** The master remembers which addresses it has asked a holder to release. While one of those is pinned, it does not
spread the addresses without clients; they still go home, and leave a drained node. All 40 cycles then made 2 moves.

**Rejected.** Not counting pinned addresses at all converges too, but still makes a needless move.

**Tests.** `RunningAddressServiceTest.AddressesThatAreMovingMakeNoOtherMove`.
