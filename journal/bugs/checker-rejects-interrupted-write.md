# The independent checker rejected a write that a kill had interrupted

**Found by** a developer (a model), in 1 of 6 runs of the load of `promises-restarts`: a read returned the first 32,768 bytes of a write of 50,867 bytes.

**Cause.** That write was never answered, because its node was killed during the call, and the kernel then ends a write between two pages. The checker expected all of it or nothing, which no promise says. No confirmed data was lost.

**Fix.** After an unanswered write, the checker also accepts a prefix of whole pages of exactly that write. If such a prefix appears after a later holder's read, it is still a `late_write`.

**Cost.** None measured.

**Test.** The recorded history, checked before and after the change.
