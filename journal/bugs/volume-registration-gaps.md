# Gaps in the first version of the volume registration

**Found by:** an independent tester (a model) that reviewed that fix on the real programs.

**Symptom:** (1) A share whose directory was renamed, or that moved to a second mount after its removal, got a second
lock table. (2) So did a second mount added while the first was missing. (3) One second mount disabled the detection
of copies for its whole ID. (4) A missing bind mount of the share's own file system was not noticed. (5) A full volume
was refused after the upgrade. (6) `doctor` timed out with 1,100 shares. (7) A client's rename above a nested mount
stranded its record. (8) A replaced volume without a volume ID, or a copy of a volume's only share, kept the ID of
open files.

**Cause:** (1) Only IDs without a record were polled, and only records were candidates for a second mount. (2) An
absent mount counted as one of another type. (3) The flag belonged to the ID. (4) Mount points were recognized by
their device. (5) A failure to store the ID was fatal. (6) Each verification opened every share. (7) Records are keyed
by path. (8) Only records were compared.

**Fix:** (1) A device without a registered share polls for every ID, and the answers' paths are candidates. (2) That
is refused. (3) The flag belongs to the shares of the second mount. (4) The kernel's flag counts too. (5) The volume
is served without an ID, and a share whose registration cannot be logged with its stored one. (6) Shares with the same
ID and mount are skipped, and one transaction confirms a device's shares. (7) The rename is refused. (8) An adoption
always polls, and so does a node's first use of a local device. A copy on network storage that replaces a volume's
only share under open files is still not noticed by a node that has not connected it.

**Cost:** The first share of a device waits for a silent node, and a node's first connection to a local volume up to
0.3 s.

**Test:** The tests from `test_a_renamed_directory_keeps_its_locks_beside_its_old_share` to
`test_doctor_answers_for_a_thousand_shares` in tests/storage/test_file_system_ids.py.
