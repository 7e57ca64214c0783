# A misspelled type of event gives an empty audit table

**Found by** an independent test (a model) of administration.

**Symptom.** `godwit audit --type deletion` printed no event and exited with 0, as if nobody had deleted anything.

**Cause.** The query compared its type with each event's, and nothing knew the valid ones.

**Fix.** The node refuses a type that no event can have, and lists the others. An unknown user or share is still accepted, because its events outlast its removal.

**Cost.** A script that names such a type now gets exit code 2.

**Test.** `test_misspelled_type_is_an_error`.
