# A withdrawn rollback lost writes beside a dead drive

Found by an independent model that reviewed the fix for [a stalled rollback](stalled-rollback-ends-journal.md).

**Symptom.** Without batteries, a drive died as a rollback to level 2 began, and the rollback was withdrawn. A power loss at level 3 then lost
111 to 134 of 384 acknowledged writes, in 6 of 6 runs.

**Cause.** Each owner ended `journaled` before the level fell. A withdrawal or a pause restarted the journal at `commit_lsn + 1`. The records of the
interval were only in the caches until a checkpoint passed them, and one record for the dead drive held that checkpoint.

**Fix.** The transaction that lowers the level also changes every volume from `journaled` to `mirrored` (`convert_mode_to_level`), and readiness
ignores that mode. The other owner learns of it later. Until then its commits wait for both caches, and its pool writes are fenced.

Journaling the live records at a restart was rejected. The cache frees superseded records, and a replay needs consecutive LSNs.

**Cost.** The partner's writes wait from the release of the pool until it has read the new generation. No stored format or message changed.

**Limits.**

- A partner below mirror protocol 5, such as 3f144f6, is never ready while a volume is `journaled`. Beside it, the old order and its gap remain.
  `upgrade start` refuses to begin a downgrade from mixed firmware, so this is rare. The gap ends with a pause, and returns with each attempt:
  `KnownIssue.RollbackBelowMirrorProtocol5*`. The two transactions of such a partner cannot be changed.
- The enclosure can still store a pending commit of level 2 just after both controllers have lost power. The array then boots at level 2, which does not
  survive that. The first form of the test showed this, by repairing the drive at the moment of the power loss.

**Tests.** `WriteForAFailedDriveAfterTheAnnouncementSurvivesAPowerLoss` fails without the fix. That model's script passed 4 of 4 runs with it.
`AnnouncedRollbackEndsTheJournalOnlyBesideAPartnerBelowMirrorProtocol5` was not run on the old code.

## Writes that precede the journal

An activation, a battery's failure or a withdrawal in the old order starts the journal at `commit_lsn + 1`. Older records were unprotected until they
were destaged, which a dead drive prevents. This was suspected from reading. In the simulator, the volume was still not complete on the drives 30 s after an activation.

**Fix.** While destage is stalled, `RecordRewriter` appends the live sectors of those records to the log again, up to 64 records in 10 ms. The copies have
new, consecutive LSNs, so the objection above does not apply. A record waits while an uncommitted one overlaps it. After a drive error, a batch also ends
at the start of the journal, so the checkpoint passes the superseded originals although the copies cannot be destaged.

**Tests.** `EarlierRecords.SurviveAPowerLossBesideTheirFailedDrive` fails without the fix. `OverwriteNoConcurrentWrite` was added afterwards.

**Cost.** The copies take journal space until the drive returns, so the stalled volume's writes wait earlier.

**Open.** No copy is made in a ring, in a full cache or in a pool that is half used. Nor is a discard copied, because it would erase later writes. It is
destaged, unless the failed drive has one of its map nodes: `EarlierRecords.KnownIssue*`.
