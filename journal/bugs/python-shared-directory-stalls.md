# Python devices in one process miss every round if their files share a large directory

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 40 devices beside 12,000 files had no update accepted.
- **Cause:** Every write listed the directory, to find a killed writer's temporary file.
- **Fix:** Under the lock, the temporary file has a fixed name, which the next write replaces. Only a write of a file with keys still lists the directory, because Go chooses random names.
- **Test:** `test_write_without_keys_replaces_a_leftover_and_lists_no_directory`.
- **Cost:** None.
