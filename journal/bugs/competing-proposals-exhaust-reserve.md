# Competing proposals exhaust the reserve

**Open. Found by** an independent test of failovers on a full cluster volume, with 12 nodes whose storage needs 10 ms per call.

**Symptom.** The recovery master hangs, and then its successor. The second failover used up the reserve, so that node's locks stayed until the volume had space.
With fast storage, ten such failovers used only 40 of the 104 files.

**Cause.** The reserve allows for one lost proposal per member, but on slow storage all survivors propose.

- All of them chose the reserve's first file. A file that two writers link at once is lost to both, and they collided again at the next.
- Each proposal that loses deletes its file, and the other users of the volume can take that space.

**Partial fix.** The proposer's ID selects the file. Simultaneous proposers then begin at different files. In one run, the reserve lasted for three failovers instead of one.

**Not done.** A loser could return its file to the reserve. It has truncated that file, and must be sure that no link of it is still pending.
[The limit on proposers](rank-delay-postpones-release.md) hid this bug: with it, the same ten failovers used 64 files.

**Tests.** `CompetingProposalsUseOneFileOfTheReserveEach`, and the expected failure `ReserveSufficesIfAllSurvivorsProposeEachEviction`.
