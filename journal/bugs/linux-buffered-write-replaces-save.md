# Linux 6.12's buffered write replaced a later save

**Found by** an independent test of the fixes for [ciphertext](linux-append-stores-ciphertext.md) and [zeros](linux-reads-zeros-after-append.md), which caused it. No release has it.

**Symptom.** A file's only user wrote `linux`. Another client read `lirst` and saved `saved`, and after the first one's close the file had `sinux`. That needed a Kerberos mount and
a write-only descriptor, or a reader of the recently changed file on the same mount.

**Cause.** Both fixes denied caching. But 6.12 buffers writes without write caching too, and then no break collects them.

**Fix.** The lease has the caching, and the client is not told. A write-only handle's lease has write caching that no response or notification shows. A reader's lease has read
caching, so that a writer can upgrade it.

**Rejected.** Recognizing 6.12 by the missing terminator of its tree connect's path. That does not show whether a kernel between the two still encrypts in place.

**Open.** A write-only open that joins a lease with visible write caching breaks that, unless the logon names version 6.10 or later. `cache=none` avoids the buffering.

**Tests.** `test_break_collects_the_writes_of_a_write_only_handle`, `test_handle_break_gives_a_write_only_handle_no_write_caching`,
`test_writer_beside_a_reader_of_a_changed_file_has_write_caching`.
