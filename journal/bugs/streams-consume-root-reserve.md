# Users' streams consumed ext4's reserve for root

- **Found by:** an independent tester (a model) of storage and durability.
- **Symptom:** After `DISK_FULL`, 1,638 stream writes took the whole reserve, and a commit on that volume failed.
- **Cause:** The daemon writes streams, permissions and attributes as root.
- **Fix:** On ext4 and F2FS it writes every extended attribute with root's capabilities but another user ID. A hard
  link, and a creation that only the daemon may make, are refused when no space is available. A rename can still enlarge
  its directory into the reserve.
- **Cost:** Seven system calls per written attribute there.
- **Test:** `tests/storage/test_full_volumes.py`: `test_stored_attributes_leave_the_reserve_for_root`,
  `test_hard_links_leave_the_reserve_for_root`.
