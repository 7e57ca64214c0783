# Tools gave partial or wrong answers

**Found by** independent tests of administration, of the clients and of reports about other servers.

| Symptom | Cause | Fix |
|---|---|---|
| `who` showed a stream's handle without its locks | It read the claim on the file, not that on the stream | It reads the claim on the handle's data |
| `NetFileEnum` omitted files of a session with thousands | It ignored that a session's entry was truncated | It asks for the handles after the last one |
| `session list --user GODWIT\alice` found nothing | It compared the text | The name is resolved as in other commands |
| `dfs list` failed at a private directory, and all `dfs` commands on a share without the administrator in its lists | They connected as that user | They use the daemon's credentials, as `who` does |
| A link could be neither added nor removed after a restore had reset `--dfs-root` | Only `dfs add` recognized links in such a share | All three commands do |
| `node restart --all` stopped at a node with a failing monitor hook | It waited for a health that the node had not had before | That state counts as restarted |
| A home share's metrics omitted connections by the user's name | They were counted under that name | They are counted under the share's |
| `auto-20260301.0900-90d` had no date | The lifetime was read as 90 seconds | A lifetime is no field of the time |
| With 1,500 snapshots, smbclient showed none | Their labels exceeded its largest buffer | A buffer of 32 KiB or more gets the newest that fit |
| The Python client discarded a signal handler's `TimeoutError` | Every `OSError` counted as a broken connection | Only one with an `errno` does |

**Cost.** One more request for each 128 KiB of a large session's handles. Nothing on the path of an open or a lock.

**Test.** The last tests of `test_computer_management.py`, `test_dfs.py`, `test_previous_versions.py`, `test_reconfiguration.py`,
`test_monitoring.py` and `test_python_interruption.py`, and `SnapshotJobsTest.FindsTheTimeInAName`.
