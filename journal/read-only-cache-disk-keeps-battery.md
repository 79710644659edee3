# A battery is trusted on a read-only file system (open)

Found by an independent model that reviewed the fixes.

**Symptom.** Both caches' file system turned read-only. The status stayed `redundant` with no warning, and an orderly reboot lost acknowledged writes.

**Cause.** `CacheStorage::reserve_space` succeeds once the reserve file has its blocks.

**Design, not implemented.** Open the reserve for writing in each check.

**Test.** `tests/known_issues/cases/read-only-cache-disk-keeps-battery.sh`, an expected failure.
