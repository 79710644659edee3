# A repeated `restore-cache` took a volume offline

**Found by** an independent model that tested the runbooks. It ran the restore twice with one file, before the destage had ended.

**Cause.** The command quarantined the valid cache, and the boot quarantined the restored copy as stale.

**Fix.** The command refuses a file with the existing cache's ID and a lower sequence, unless a reboot has made the existing cache unusable.

**Test.** `test_restore_cache_keeps_a_newer_state_of_the_same_cache`, which fails without the fix.
