# A save over an open file failed after its share was mounted again

- **Found by:** the new fault scenario `share-unmounted`, on its first run.
- **Symptom:** After `umount --lazy` and a new mount with the same device, such as a bind mount, a node refused every rename
  over an open file with `SHARING_VIOLATION`, until its clients had left the share. Without the mount, it briefly created
  `.godwit:links` below the mount point.
- **Cause:** The node kept its descriptors of the old mount, but opened the directory of hidden links by its absolute path.
  `link()` between two mounts fails with `EXDEV`.
- **Fix:** It creates hidden links through the descriptor of the share's root, like all other entries.
- **Test:** `test_an_open_file_is_replaced_after_its_volume_was_mounted_again` in `tests/integration/test_degraded_nodes.py`,
  and the scenario.
