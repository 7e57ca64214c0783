# Using the product with bad input and unusual shapes

An independent pass through the manual on a local cluster, with about 200 invalid or unusual inputs.
Files with a byte order mark or CRLF, and control characters in names, found nothing.

## Defects

| Defect | Cause | Fix |
|---|---|---|
| After Ctrl-C in a Python `write`, the next request was stored in the file. After one in `read`, 3 of 16 later reads hung | `KeyboardInterrupt` can come between any two statements, so part of a frame was never sent, or was discarded | Any exception in a send or receive resets the connection, and the session resumes |
| `node drain ''` drained node 0, `--uid 0100` gave UID 64, and `--guests 7` admitted guests | CLI11 converts with `strtoull` in base 0, and takes an empty value for the default | Numbers are decimal and in range, and flags are `yes` or `no` |
| `get FILE -` lost its session when its reader paused for 100 s | `TCP_USER_TIMEOUT` also ends a connection whose peer answers but has a full buffer (tcp(7)) | No read is in flight while the command writes to a stream |
| `ls > /dev/full` and `get FILE ''` aborted | The exception was thrown in a coroutine, so `main`'s handler never saw it | A terminate handler prints it |
| `db backup - > FILE` succeeded and left `FILE` empty; `put - DIRECTORY` created the file `-` | `-` was taken as a name | Both are refused |
| Python's `put={key: None}` stored an empty value | protobuf omits a field that is `None` | `TypeError` |
| `cluster create` accepted an unknown key, and then refused to run again | Only `cluster start` ran `godwitd --check` | It checks a temporary copy first |
| `get 'data/a\b'` created the local file `a\b`, and `mv data/a DATA/b` was refused | The command and the server had different rules | The command converts backslashes, and ignores ASCII case |
| Ctrl-C left the temporary file of `get` | No signal handler | One that deletes it. `O_TMPFILE` would need a second path for NFS |

The Python client can still lose one response if an interrupt arrives in the few statements that
dispatch it. That request then stays unanswered until the session is closed.

## Speed

Old and new ran alternately on one host at a load average of 30 to 38, so only large ratios mean much.

| Change | Measurement | Before | After |
|---|---|--:|--:|
| A listing of one name uses the lookup cache | `smbclient`: 50 times `ls NAME` among 100,000 files | 1,957-2,217 ms | 147-155 ms |
| | 20 times `put`, `ls NAME` and `del` there | 3,247-3,933 ms | 146-211 ms |
| Python decrypts a large frame into one buffer, and keeps its data out of protobuf | Read 128 MiB | 298-525 ms | 209-271 ms |
| | Its page faults; the result has 32,768 pages | 43,700-59,500 | 34,100-34,400 |
| `get` to a stream reads 4 MiB and then writes it (a cost) | 128 MiB into `cat` | 213-368 ms | 362-429 ms |

The `smbclient` times include 80 to 100 ms for its start. The listing was the largest gap by far: each
query matched every name, and after any change it scanned and sorted the directory again.

A reusable receive buffer in Python gained nothing (335-503 ms against 360-443 ms): protobuf's two
copies still made malloc release and fault in memory. What remains is mostly the faults of the result.

## Not changed

- A wildcard query still matches every name: 50 ms among 100,000.
- With a path 60 directories deep, `mget` takes 2.2 ms per file instead of 1.2 ms, and 3.9 ms if every
  directory is named in another case.
- `mput` takes 5 ms per small file, and includes the sync that a close promises.
- A small Python call takes 30 to 80 microseconds of the client's processor time.
