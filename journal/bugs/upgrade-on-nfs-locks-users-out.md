# The upgrade from 0.3.0 on NFS made a share's root private

**Found by** an independent test of upgrades. A new cluster directory did the same.

**Cause.** An unsigned `user.NTACL` is trusted only if its file has not changed since the key's creation. The coherence probe and a new volume ID changed the root before anybody had read its descriptor.

**Fix.** Both first read it, which signs it.

**Cost.** One listing of extended attributes per probe or registration. A root that 0.4.0 has already made private still needs `acl adopt`.

**Test.** `test_unsigned_descriptor_of_a_root_survives_the_changes_of_the_daemon`.
