# A durable handle of a symbolic link cannot reconnect

**Found by** an independent check (a model) of recorded histories.

**Symptom.** A client opened a symbolic link itself, to delete or rename it. Its reconnection through another node failed, and after a crash through any.

**Cause.** The open does not follow that link, but two later steps did: the access check of a reconnection, which then asked for the right to delete the target,
and the search for a crashed node's file, which found another inode.

**Fix.** Both use the open's rule, `OpensLinkItself`. A restoration never follows the last name, because a handle's stored path has no link to follow.
A later test found a third such step: the comparison of the client's path with the handle's, if a linked directory made them differ. It accepts the link and its target.

**Cost.** A client that names its file through a link misses the short route to that file's master, so its restoration asks all members.

**Test.** `test_handles_of_a_link_and_through_it_reconnect`.
