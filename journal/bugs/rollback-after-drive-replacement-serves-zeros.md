# A rollback turned a replaced drive's blocks into zeros

Found by an independent model that tested upgrades.

**Symptom.** A rollback to level 2 waited for a dead drive. After `--accept-data-loss` had replaced it, the rollback completed, and the drive's blocks read as
zeros with no warning (3 of 3 runs).

**Cause.** Only reads and the scrub found that those blocks no longer matched their checksums, and a rollback runs neither.

**Fix.** The command [lists them as `damaged` in the map](lost-drives-read-as-zeros.md#blocks-without-a-checksum), so a rollback verifies them and waits.
Pausing the rollback in the command was rejected: a new one could still precede the scrub.

**Test.** `test_rollback_waits_for_the_blocks_of_a_replaced_drive`.

**Cost.** The command writes two sectors for about every 6 MiB of written data. Its duration on a large array is not measured.
