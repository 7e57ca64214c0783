# Streams bypassed three access rules

**Found by** independent tests (models) of access control and of names. A user on the read list renamed a stream, a rename replaced a stream of
a read-only file, and the right to execute read a stream in a snapshot.

**Cause.** The rename ignored the caller's tree and the attribute. The snapshot's rule was in `GrantAccess`, but a stream's rights come from
`GetMaximalAccess`.

**Fix.** The rename checks both, and that rule is part of `GetMaximalAccess`. An overwrite that sets the read-only attribute needs the right
to write attributes too.

**Cost.** A stream's rename reads the file's attributes.

**Tests.** `test_user_on_the_read_list_renames_no_stream`, `test_stream_of_a_read_only_file_is_not_renamed`,
`test_right_to_execute_reads_no_stream_in_a_snapshot`, `test_overwrite_sets_the_read_only_attribute_only_with_that_right`.
