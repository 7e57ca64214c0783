# The replacement of a Linux reader erased a writer's cache tag

**Found by** an independent tester (a model) of saves, with the kernel's client. It was a regression.

**Symptom.** A file had a reading and a writing descriptor, and its lease was lost. The writer's old page replaced another client's save.

**Cause.** The reader's new open removed the lease's entry when it completed, including the [tags](linux-dirty-page-replaces-save.md) that the writer's failed reconnection had added
meanwhile. Likewise, any open counted as a replacement once the reader's reconnection had failed.

**Fix.** The file ID says whether its handle can write. An open completes only the failed reconnections that preceded it, and a writer's only if it can write itself (`LostLeases`).

**Tests.** `test_replacement_of_a_reader_keeps_the_writers_cache_tag` and `test_failed_reconnection_of_a_reader_admits_no_new_writer`. Both failed before.
