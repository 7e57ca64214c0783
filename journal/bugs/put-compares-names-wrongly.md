# `put -r` compared names differently from the share

**Found by** an independent tester (a model) of the clients and commands. It refused `Maße` beside `Masse`,
and silently replaced `notes.` by its escaped spelling.

**Cause.** It used the folding of account names.

**Fix.** It uses `files::FoldName`.

**Tests.** `test_recursive_put_compares_names_as_the_share_does` in
`tests/integration/cli/test_file_failures.py`.
