# A restore made fencing tokens decrease

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `db restore --with-identities` of a backup that preceded a `share add`, a file's token went from 4:10 to 4:2, and the reconnection of
a disconnected durable handle got `OBJECT_NAME_NOT_FOUND`. Removing a volume's last share and adding it again also decreased the tokens.

**Cause.** A volume that no node used got a new file system ID when it was [registered again](reused-file-system-id.md). Its files then had other
record keys, whose sequence numbers start again, and which a disconnected handle lacks.

**Fix.** The allocator, which no restore replaces, binds each recorded directory's volume ID to its file system ID. A restored record that still has
that binding keeps its ID. Where files may get a new ID nevertheless, the registration first obtains a new view, so their tokens have a higher generation.

**Cost.** About 13 bytes per share in the allocator. Once some volume has lost its last share, the first share of each further volume costs one view.

**Test.** `test_fencing_tokens_increase_after_a_new_registration`; both cases failed before.

## A requested change of the ID

Another independent tester (a model) saw tokens go from 3:10 to 3:2 after `share set --adopt-directory --file-system-id`, on a volume with a second share
and on a second mount. The registration obtained a new view only for an unissued ID while another one was retired. It now also does whenever a record
of the device changes its ID, and when a device without a share joins an existing ID while another one is retired. Each such command costs one view.

**Test.** `test_fencing_tokens_increase_after_a_requested_change_of_the_id`; all three cases failed before.

## A restore that undoes a change of the ID

Another independent tester (a model) saw tokens decrease and repeat after `db backup`, `share set --adopt-directory --file-system-id` and
`db restore --with-identities`. An adoption stores a second volume ID, and the allocator kept the first one's binding until the next registration.
The restored record therefore returned to its file system ID without a new view. An adoption that changes the file system ID now removes that binding,
so the restore costs one view.

**Test.** `test_fencing_tokens_increase_after_a_restore_that_undoes_a_change_of_the_id` failed before.
