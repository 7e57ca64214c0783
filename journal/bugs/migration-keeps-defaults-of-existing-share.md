# `migrate apply` left an existing share without Samba's restrictions

**Found by** an independent test of the operator's tools, with the installation's share `data`: a user read below a closed directory, and his deletion bypassed the announced recycle bin.

**Cause.** Traverse checking, the GID and the bin were set only at a creation, whereas the lists were added in any case.

**Fix.** An existing share gets them too; a bin that it has keeps its retention. It also loses the entry `*` if Samba has `valid users`.

**Cost.** A repeated `apply` resets traverse checking and the GID, as it already did the guests' access.

**Test.** `test_apply_restricts_an_existing_share_as_a_new_one`.
