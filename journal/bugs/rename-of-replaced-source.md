# A rename by path that overlapped a save was denied

**Found by** an independent tester (a model) of the fixes of failover: `ACCESS_DENIED` in 394 of 860 rounds, although both serial orders succeed.

**Cause.** The request opened its source, a save replaced that file, and a replaced file cannot be renamed. A hard link by path had the same fault.

**Fix.** Such a request opens its path again.

**Test.** `RenameOrLinkByPathThatOverlapsASaveSucceeds` runs the save after each event of the request.
