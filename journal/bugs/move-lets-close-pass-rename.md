# A move lets a close pass its handle's rename

**Found by** an independent test of closes behind waiting renames.

**Symptom.** An SMB client sends a rename and a close of one handle without waiting. The rename waits for another client's lease break, and the connection moves.
The close succeeds, and the rename fails with `FILE_CLOSED` and has no effect. Without the move, both succeed.

**Cause.** The move withdraws the rename, to repeat it on the destination. A native close is then withdrawn too, but an SMB close is not, and only waits for calls that are in progress.

**Open.** By then the close has removed the handle's backups and its record as a cache owner, and [perhaps its lease](close-behind-rename-keeps-lease.md), so it would have to move a half-closed handle.
Keeping the rename instead would delay the move of all clients of that address until the break ends. A deletion that waits for a break already does that, for at most the break's 35 s.

**Expected failure.** `test_pipelined_close_follows_a_rename_that_waits`.
