# The list of quotas omits a renamed directory

**Found by** a review (a model) of the manual and the journal.

**Symptom.** `quota list` omits a renamed directory until its next `quota set`.

**Cause.** The list has each path as of its last `quota set`. The quota itself holds.

**Fix.** A directory's rename adds the new paths to the list of each enclosing share before its call, and removes the old ones after it. A path without a quota is
not shown, so a crash between those steps does no harm. The list has a marker for each directory above a quota, and only the rename of such a directory reads all of it.

| Option | Verdict |
|---|---|
| Search the share for a path that is gone | A deleted directory leaves the same stale path, so each deletion would cost a walk |
| Store a file handle | `open_by_handle_at` needs `CAP_DAC_READ_SEARCH`, which would let the daemon leave its unit's sandbox |

**Cost.** On XFS, ext4 and CephFS, a directory's rename has two more calls for each enclosing share, or four if that has quotas. A list of release 0.4.0 has no markers, so
it follows the rename of a quota's own directory, but that of a directory above it only after another `quota set`.
The same holds if the list has no space for a new path, or that is too long for a symbolic link. The first version refused such a rename.

**Tests.** `test_list_shows_the_quota_of_a_renamed_directory`, `test_quotas_match_a_model`, `test_directory_of_a_quota_is_renamed_at_the_file_limit`.
