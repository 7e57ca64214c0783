# A `with` block discarded the report of lost writes

**Found by** an independent tester (a model) of the clients and commands. A handle's node was killed, its
block ended by a caught exception or a generator's `close()`, and nothing raised.

**Cause.** `__exit__` recorded the loss as reported and then suppressed it. The C++ library counted a call
that nobody awaited as a report.

**Fix.** Both `__exit__` methods raise if data is unsaved. After `GeneratorExit`, whose errors the garbage
collector discards, `Session.close` raises too. C++ records a report when its call is awaited.

**Cost.** The error replaces the block's own exception, as with Python's files.

**Tests.** `test_*_block_reports_lost_writes_despite_exception` and
`test_close_repeats_loss_that_ended_a_generator` in `tests/integration/protocol/test_python_outcomes.py`;
`LogOffReportsLostCreationThatNoAwaitedCallHasReported` in `tests/unit/client/session_test.cc`.
