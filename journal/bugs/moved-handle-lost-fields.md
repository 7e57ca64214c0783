# A moved handle bypassed the recycle bin, or reported a lost stream as saved

**Found by** an independent test of planned moves and reconnections, and tests of the known issues.

**Symptom.** After a move, a deletion by a user without access to the share destroyed the file. A temporary file entered
the bin and restricted the next file of its name. The close of a stream of a replaced file succeeded.

**Cause.** The codecs omitted `recycle_days`, `blocked_names` and `has_created_file`. The move's own sync made the
stream look flushed.

**Fix.** They carry these, and the stream's close checks the name. The codecs of `TreeOptions` and `OpenState` use
structured bindings, so a new field does not compile until it is named. `Handle` has a base class with members, so an assertion counts its fields.

**Test.** `test_only_a_document_enters_the_recycle_bin` and `test_stream_of_replaced_file_is_not_reported_as_saved` in
tests/integration/smb/test_moved_handles.py.
