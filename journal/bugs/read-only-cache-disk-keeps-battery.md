# A battery is trusted on a read-only file system

Found by an independent model that reviewed the fixes.

**Symptom.** Both caches' file system turned read-only. The status stayed `redundant` with no warning, and an orderly reboot lost acknowledged writes.

**Cause.** `CacheStorage::reserve_space` succeeds once the reserve file has its blocks.

**Fix.** Each check opens the reserve for writing.

**Test.** `test_batteries_are_ignored_once_the_cache_file_system_is_read_only`. The script passed 7 of 8 runs. In the other, on a busy
VM, the writes were journaled, but the array gave no status within 12 s of the reboot. That run is not diagnosed.
