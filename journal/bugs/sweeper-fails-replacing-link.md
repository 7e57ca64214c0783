# A hard link that replaced a name failed after a node had died in the same request

**Found by** the interleaving sweep, `CephFuse_Crash_ReplaceWithLink_b_to_a`, once overlapped calls had changed its timing. The race is older than those.

**Cause.** Both requests use one name for their hidden link. The dead node's link refused the second's, and the sweeper removed it before the lookup that follows a refusal.
That looked like GlusterFS's refusal of an absent name, which gives `UNEXPECTED_IO_ERROR`. No data was lost.

**Fix.** A link that is refused for an absent name is tried once more.

**Cost.** Two calls, only after such a refusal.

**Test.** `ReplacingLinkSucceedsIfItsHiddenNameIsGoneAfterTheRefusal`, and that case of the sweep.
