# The simulator rejected three valid outcomes

**Found by** a developer (a model), in sweeps of about 40,000 seeds. Each fix is in the checker, and has no test of its own.

| Violation | Cause | Fix |
|---|---|---|
| `tree_connect` has the impossible status `UNEXPECTED_IO_ERROR` | A fenced mount failed a call outside the share, while the node examined the share's volume | Such a call counts as a failed one, unless it is in the cluster directory |
| A renamed or deleted name exists | After a storage error in a rename, the node opens the file to determine its name. A deletion is pending until that close | Only after such an error, the check waits for the name's removal |
| A request overtook a waiter | The waiter was refused to prevent a deadlock. Its node's witness was paused, so the answer was late and was the retryable error | The existing exception for such refusals covers that status |
