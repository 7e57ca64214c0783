# A move resets uploads at the memory limit

**Found by** an independent test (a model) of connection moves.

**Symptom.** One user's uploads exceed that user's share of the memory, and their address moves. Some writes get
`INSUFFICIENT_RESOURCES`, and some connections are reset. With `memory_budget_mib = 16` and 24 clients that each send 3 MiB at once, 39 moves
ended 15 uploads. None failed without a move, or with 64 MiB.

**Cause.** This follows from reading the code. [A large frame waits for memory](uploads-reset-connections.md) only while it is incomplete, with its rest in
the kernel. A move copies each socket's receive queue into the destination's input buffer, so those frames are complete and all start at once.

**Open.** No fix was tried. The destination could restore the kernel's receive queue instead, or admit complete frames too.

**Expected failure.** `test_uploads_beyond_the_memory_budget_survive_moves`.
