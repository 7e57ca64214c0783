# A restored durable handle forgot that its writes were lost

- **Found by:** a developer, by reading the code.
- **Symptom:** Another request's sync received the loss of a durable handle's writes. After its node's crash the handle
  reconnected, without that error.
- **Cause:** The handle's backup was withdrawn only at its next change.
- **Fix:** It is withdrawn as soon as the loss fails the handle. A crash between the storage's report and the delivery
  of that message still loses the report; no client has received the error by then.
- **Test:** `tests/integration/smb/test_durable_lost_writes.py`.
