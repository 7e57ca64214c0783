# A full standard error aborted commands

**Found by** an independent tester (a model) of the clients and commands. The exit code was 1 instead of 3, 7
or 9, and `put -r` stopped at its first failed entry.

**Cause.** `fmt::print` throws.

**Fix.** `PrintDiagnostic` ignores a failed write.

**Tests.** `test_full_standard_error_changes_no_exit_code` in `tests/integration/cli/test_file_failures.py`.
