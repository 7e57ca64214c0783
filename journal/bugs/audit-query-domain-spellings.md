# Audit queries missed a domain user's spellings, and streams

**Found by** an independent tester (a model) of access control: `--user anna@corp.test` gave no event, and `SHARE/plan` omitted the deletion of `plan:notes`.

**Cause.** The [filter](audit-query-spellings.md) knew only the local domain, and took a stream for a sibling of its file.

**Fix.** It equates the joined domain's two names, asks a controller for the SID of a principal name, and includes streams.

**Tests.** `test_audit_takes_every_spelling_of_a_domain_user` and `test_file_includes_its_streams`.
