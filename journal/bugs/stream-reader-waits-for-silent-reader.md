# Reading a stream waited for a silent node that had only read it

**Found by** an independent tester (a model) who checked histories against the promises.

**Cause.** Every open of a stream took its file's attribute lock exclusively, and that stayed in the node's bound.

**Fix.** An open that neither creates nor empties the stream shares the lock.

**Test.** `test_reader_does_not_wait_for_a_silent_reader`.
