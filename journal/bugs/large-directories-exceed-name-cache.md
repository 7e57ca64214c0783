# Large directories exceed the name cache

**Found by** an independent test (a model) of limits.

**Symptom.** Huge directories exceed the name cache's 256 MiB: 1.8 million long names took 1.2 GiB.

**Cause.** A directory counts for at most 64 MiB, so that any four fit.

**Open.** Not attempted. A directory that is not cached is scanned at each lookup of an absent name.

**Expected failure.** `test_large_directories_stay_within_the_name_cache`.
