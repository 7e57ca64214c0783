# A save dropped the document's integrity label

**Found by** an independent test of access control (a model), for a rename over the document after its directory had changed. The manual listed it as a limit
of the other kinds of save.

**Cause.** The intersection started from the new file's descriptor, and only the DACL decided whether a name was private.

**Fix.** A label above the medium level makes a name private. `RestrictLabel` gives it to the next file, even if the client sets entries.

**Cost.** The removal of such a name is published like that of any private one.

**Test.** `test_save_keeps_the_integrity_label`.
