# Successive outages of two drives lost a write

Found by an independent model that checked a record of requests under drive outages.

**Symptom.** A write was acknowledged while its segment's index drive had failed. After a power loss, the segment's own drive was failed during the boot.
The old data was served, or the volume stayed offline after all drives had returned.

**Cause.** A scan accepted unreadable groups if it could read their index, but that index need not list a committed record. The redirected commit mark
went to the next segment, whose index is on the drive of those groups. The segment also looked dead, and was freed.

**Fix.** A redirected mark skips a segment whose index shares a drive with unindexed records. A missing record counts as damaged if a later one has an
unreadable index. A segment with unreadable groups is scanned again instead of being reused.

Treating all unreadable groups as damage was rejected: one failed drive would then keep volumes with no live record offline.

**Cost.** A bad sector in an unsealed segment keeps that segment out of use, and unerased.

**Test.** `JournalTailOfPool.RecordSurvivesOutagesOfItsIndexDriveAndThenOfItsGroupDrive` showed both symptoms without the fix. Its first version passed, until
it let the pool settle and waited for the checkpoint of the segment's earlier record.
