# A stream with a name of over 227 bytes could not grow beyond 64 KiB

**Found by** an independent test of the known issues.

**Cause.** The key of an extent is longer than that of the stream, and exceeded 255 bytes.

**Fix.** Such an extent has the key `user.godwit.N.NAME`. Samba cannot store these streams either.

**Test.** `StreamTest.StreamWithTheLongestNameHasExtents`.
