# `restore-cache` refused the last copy for one corrupt record

Found by an independent model that reviewed the fixes.

**Symptom.** The only surviving cache had one flipped byte. The command refused it, so the intact writes of other volumes could not be restored.

**Cause.** [The verification](restore-cache-accepts-bad-file.md) had no override.

**Fix.** The error names `--allow-corrupt`. Refusal stays the default, because a damaged file usually comes from a bad transfer that can be repeated.

**Test.** `test_restore_cache_installs_a_corrupt_last_copy_on_request`.
