# A stream's flush confirmed a write that the storage had lost

**Found by** an independent tester (a model) who checked recorded histories.

**Symptom.** Another handle's flush received the storage's error, and that handle closed. The flush and the close of the stream's writer then succeeded.

**Cause.** A loss failed only the handles with a dirty descriptor.

**Fix.** It also fails those whose stream has changes that no completed sync covers.

**Test.** `test_stream_learns_of_loss_that_another_handle_received` in `tests/integration/smb/test_failed_saves.py`.
