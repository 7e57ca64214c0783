# A failed creation removed a file that another client had written

**Found by** simulator seed 411008305 on a7c0c2ef, one of 25,000.

**Cause.** A creator removed its file after any error, on the assumption that its entry lock kept others away. But an
open takes that lock only for a file that has the creation marker. The call that clears the marker took effect and
failed, and another client opened and wrote the file before the unlink.

**Fix.** Clearing the marker is the commit point. Afterwards the file stays, and the creator gets
`UNEXPECTED_IO_ERROR`. The attributes are stored first, so a full volume still leaves no file.

**Test.** `FailedCreationKeepsAFileThatHasLostItsMarker`.
