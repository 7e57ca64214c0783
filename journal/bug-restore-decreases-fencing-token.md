# A restore made fencing tokens decrease

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `db restore --with-identities` of a backup that preceded a `share add`, a file's token went from 4:10 to 4:2, and the reconnection of
a disconnected durable handle got `OBJECT_NAME_NOT_FOUND`. Removing a volume's last share and adding it again also decreased the tokens.

**Cause.** A volume that no node used got a new file system ID when it was [registered again](bug-reused-file-system-id.md). Its files then had other
record keys, whose sequence numbers start again, and which a disconnected handle lacks.

**Fix.** The allocator, which no restore replaces, binds each recorded directory's volume ID to its file system ID. A restored record that still has
that binding keeps its ID. Where files may get a new ID nevertheless, the registration first obtains a new view, so their tokens have a higher generation.

**Cost.** About 13 bytes per share in the allocator. Once some volume has lost its last share, the first share of each further volume costs one view.

**Test.** `test_fencing_tokens_increase_after_a_new_registration`; both cases failed before.
