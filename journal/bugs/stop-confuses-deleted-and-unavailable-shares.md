# A stop does not tell a deleted share from an unavailable one

**Found by** an independent test (a model) of [the stop's wait for share modes](stop-disconnects-unmovable-clients.md).

**Symptom.** A node gets SIGTERM, and a handle there denies reading or writing in a share that no other node can open. If its native
session also has a handle in another share, the stop closes it after 15 s, although the volume can return. In every other case the stop
waits, also if the share's directory is deleted, where the share mode protects nothing. `node drain ID --force` ends that wait.

**Cause.** A destination's refusal does not say why it cannot open a share. `NodeDrainer::HandleRefusedSession` keeps only handles with
byte-range locks, whereas the stop's timeout also waits for share modes.

**Open.** Either rule alone would extend the other symptom to all cases, and the Python library's default open denies writing. The source could open the
share's root itself, and wait only if that succeeds. This was not tried.

**Expected failures.** `test_stop_keeps_share_mode_in_an_unavailable_share`, `test_stop_ends_share_mode_in_a_deleted_share`.
