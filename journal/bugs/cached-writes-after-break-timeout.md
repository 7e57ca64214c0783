# Cached writes replaced newer data after a break's timeout

**Found by** a review (by a model) of the manual, which stated it. A tester (a model) of the SMB front end read the second part in the code.

**Symptom.** A client missed a break of write caching for 35 s. Another client then saved the file, and the first one's old cached writes
replaced that. A late client also kept the read caching that the break had left it, and got no further break.

**Cause.** The timeout forgot the lease, and told nobody.

**Fix.** The expired lease stays visible to changes until its client acknowledges. Another client's write, size change or lock sends it a
break to nothing, and if it had write caching, makes its writes fail. The late acknowledgement, which follows the
client's flush, ends that. Without such a change its writes succeed, as `smb2.lease.timeout` requires.

**Cost.** The late client gets write errors where Windows would accept the writes.

**Tests.** `LeaseTest.CachedWriteFailsAfterATimeoutAndAnotherClientsWrite`, and two of `FileLeaseTest`.
