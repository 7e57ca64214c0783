# A reader's close consumed the report of a writer's loss

- **Found by:** an independent tester (a model) who followed other testers' leads.
- **Symptom:** The storage reported a lost write to the next close of the file, which was a reader's. The writer's close
  succeeded.
- **Cause:** Descriptors without own writes were closed in batches, and on the cluster directory's FUSE mount behind
  other calls. Both ignored errors.
- **Fix:** On network storage each handle's descriptor is closed by its own job, whose error fails the file's writers on
  all nodes. A successful sync waits for the node's overlapping writes, syncs and closes of that file, any of which can
  hold the report. A deferred close passes its error to the descriptors with unsynced writes. The descriptor of an open
  that fails before it has a handle is still closed in a batch.
- **Cost:** One storage job per close on network storage.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_loss_that_the_close_of_a_reader_receives_fails_the_writer`,
  `test_loss_that_a_deferred_close_receives_fails_the_writer`.
