# A cancelled SMB open got the retryable status

**Found by** the project's tests.

**Cause.** The withdrawal of opens in a move took every cancellation without a recorded interruption for its own. The SMB front end cancels the wait directly.

**Fix.** A cancelled wait gives `CANCELLED`.

**Test.** `test_waiting_open_can_be_cancelled`.
