# A query of the audit log missed its file's or its user's events

**Found by** independent tests of access and of administration.

| It missed | Cause | Fix |
|---|---|---|
| Changes through a symbolic link | An event had the requested path | Each change reports the paths that it has resolved |
| Changes through a share that was removed since | The command derived aliases from the present shares | An event has its share's directory, by which it matches |
| A renamed account's earlier events | Only a principal name was looked up | Every name with a domain is |
| The refused ticket of a disabled user | The name was only in the error's text | The event has the ticket's user, also for a renewal |
| A hard link with backup intent | Only opens were recorded, and not those for attributes | A link or rename with that intent has a `backup_open` |
| Five failed logons after another host's 1,100 | All hosts had one limit | Each of 500 hosts has 20 a minute besides that limit |

**Cost.** An event is longer by its share's directory. The events of 0.4.0 still match by the present shares.

**Test.** `tests/integration/test_audit_subjects.py`, `test_hard_link_with_backup_intent_is_audited`, `FloodOfFailedLogonsHidesNoOtherHost`, and the queries in
`tests/integration/domain/test_domain.py`.
