# The C++ client treated a lost handle as valid

**Found by** an independent tester (a model) of the clients and commands. `IsLost` was false in the `kLost`
handler, a lock call awaited after the loss gave a grant, and empty reads and writes succeeded.

**Cause.** The event preceded the change of epoch, awaiting returned the stored response, and an empty
transfer sent nothing.

**Fix.** The epoch changes first. Awaiting a lock, an open or a lease confirmation compares epochs. An empty
transfer sends one request, and `ConfirmLease` fails after `Close`.

**Tests.** `ReportsNoSuccessForHandleThatIsKnownToBeLost` in `tests/unit/client/session_test.cc`.
