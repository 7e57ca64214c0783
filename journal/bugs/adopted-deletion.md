# An adopted deletion removed a new link, or missed its file

**Found by** an independent tester (a model) who checked recorded histories, in three forms. After a node died between an unlink and its answer, the survivor that repeated
it removed a new hard link, or a renamed link, of that name. And a directory's rename overtook the survivor, so the file stayed.

**Cause.** A hard link never asked the file's record about its new name, and a rename ignored a deleted link that had only closing entries.
The survivor reserved the path only after it had opened the share.

**Fix.** A hard link opens the record under its new name, and so waits for such a removal; a rename's announcement waits too. The path is
pinned at the adoption. **Cost:** two more round trips for a hard link.

**Tests.** `test_deletion_of_dead_node_spares_new_hard_link` and `test_directory_rename_follows_deletion_of_dead_node` in `tests/integration/test_durable_deletions.py`;
`OpenTableTest.RenameWaitsForAnAdoptedDeletionOfItsNewName`.
