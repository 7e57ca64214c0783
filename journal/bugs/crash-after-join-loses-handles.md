# A crash just after another node's join or return lost handles

**Found by** an independent tester (a model) who checked histories against the promises. 0.4.0 had it too.

**Symptom.** One crash lost a quarter of its node's durable and persistent handles, if it came within milliseconds of a join, or within 0.4 s after another node's links had recovered.

**Cause.** The origin moved the backups to the new master, and removed the substitute's copies at once. That master could lack the new ones, or have them before it was active and could use them.

**Fix.** The new master's copies precede the origin's announcement on their link, and the others stay until the epoch's commit. A master that is not active at a death rebuilds its buckets, and
validates the guards that the substitutes report.

**Cost.** A moved backup is sent twice, the first time without a pause. That is about one handle in N, for N nodes.

**A second report.** A handle that was opened or changed before the commit had only the new master's backup: of handles that changed a lock six times a second, one in six was lost
in a crash 0.2 s after a link's recovery. Until the commit, each change now also goes to the following nodes in rank, up to the first whose counter has not changed since the last
commit. Those copies name no anchor, so their guards need the master's validation as before. It costs those handles one more message per change, for the few milliseconds of a join.

**Test.** `RelocationTest`.
