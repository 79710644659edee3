# A shutdown after a takeover never ended

Found by an independent model that tested the operator's tools.

**Symptom.** A shutdown that began while the survivor destaged held all I/O and never ended.

**Cause.** `refresh_checkpoints_if_awaited` ignored the mode `solo`, so the coordinator never saw the last checkpoint.

**Fix.** It reads the table every 400 ms while a volume with a journal is incomplete on the drives.
See [stale-checkpoint-blocks-takeover.md](stale-checkpoint-blocks-takeover.md).

**Test.** `ShutdownEndsIfItBeganBeforeTheSurvivorHadDestaged`.
