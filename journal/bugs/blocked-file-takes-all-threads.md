# One blocked file or volume took every storage thread

- **Found by:** an independent tester (a model) of storage and durability, and an independent tester (a model) who
  followed other testers' leads.
- **Symptom:** With 1,100 readers of a blocked file, or as many connections to a blocked volume, saves on other volumes
  and commits had no answer.
- **Cause:** The buffered reopen, the connection to a share and some other jobs had no key, and no limit applied to a
  volume as a whole.
- **Fix:** Those jobs have keys. A volume gets at most three quarters of the threads that the others leave. At most 32
  connections to one share hold a descriptor permit.
- **Cost:** A single volume has at most 768 jobs in place of 1,024.
- **Test:** `tests/storage/test_blocked_volumes.py`: `test_blocked_reads_delay_no_other_volume`,
  `test_connections_to_a_blocked_volume_delay_no_other`.
