# Suspected faults of the commands and clients

**Found by** independent testers (models), mostly in the code. None of these is a bug.

| Suspicion | Result |
|---|---|
| `--timeout` does not bound a request on a node that answers echoes | `--timeout 1 rm` waited 5 s for a lease break, and succeeded. The option is documented as the wait for an unavailable cluster |
| After a restore into a new cluster, the local domain's SID is not that of the restored users | True, and it keeps new SIDs apart from all earlier ones. A restored user logged on, `rpcclient` translated its name and SID in both directions, and its ACL admitted only that user |
| `doctor` passes with a damaged last log entry | With a changed byte, a commit and a restart of all nodes succeeded, because no member needed the entry. A node that needs it [names it](missing-log-entry.md) |
| Python's requests fail behind a retried `tree_connect` | [Already fixed](listdir-never-reconnects.md) |
| A session collects resume tokens without a limit | By the code, not run: each request discards the earlier ones, so they accumulate only while the client is paused, one for each move |
