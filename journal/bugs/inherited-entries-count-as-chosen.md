# A file that a recursive change had visited took a private name unrestricted

**Found by** an independent test of access control (a model).

**Cause.** Any file whose DACL had ever been set counted as having chosen entries, even if all were inherited.

**Fix.** `HasChosenEntries` needs a protected DACL or a grant that is not inherited, for both kinds of save. No cost.

**Test.** `test_file_whose_inherited_grants_were_set_again_is_restricted`.
