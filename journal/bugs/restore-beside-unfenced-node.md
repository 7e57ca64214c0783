# A restore beside an unfenced node stopped all shares

**Found by** an independent tester (a model) of upgrades, backups and permissions.

**Cause.** A restore that undoes a registration voids those of all volumes, and a new one needs an answer from every node that can still write.

**Fix.** The coordinator refuses `--with-identities` while a node is evicted and not dead. A first check, at the submission, missed a node that
was silent and not yet evicted; the commit's first step waits for such a node. Keeping the unchanged registrations is unsafe, because each was
verified against records that the restore replaces. A node that fails just after the commit still delays the shares until its fence.

**Test.** `test_restore_beside_an_unfenced_node_keeps_the_shares`.
