# A rollback stopped the array if the caches could not be saved

**Found by** an independent model that tested the runbooks. At format level 3, with no room in `cache_directory`, `upgrade check` passed
for release 1.2.0. After the level fell, neither controller could boot.

**Cause.** Below level 3, a boot moves the live cache to its disk, and fails if it cannot. No gate knew whether there was room.

**Fix.** Each controller reports `cannot_save_cache`, and the format converter refuses a lower level for it. The converter serves the
check, the commands and the step `lower-format`. A controller that reports no such flag, as on older firmware, is not checked.

**Test.** `test_rollback_is_refused_while_a_cache_cannot_be_saved`, which fails without the fix.
