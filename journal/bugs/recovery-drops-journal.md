# A recovery dropped the journal, and then lost later writes

Found by an independent model that tested the log.

**Symptom.** An array with no battery lost power just after its activation. `volume recover --accept-data-loss` printed that it
keeps the journaled writes, and lost them. A write that was acknowledged after the recovery was lost at a later takeover.

**Cause.** `abandon_lost_records` listed the blank cache, and only then did the planner ask whether the cache was listed. So the
mode stayed `journaled`, whose takeover has no replay. The log then ended at the checkpoint, and new records got LSNs below
`journal_start_lsn`, where no replay looks.

**Fix.** A recovery always stores `solo`. In `mirrored`, the LSN gap now starts above an earlier recovery's gap, even if no
checkpoint has passed that.

**Test.** `VolumeRecovery.KeepsJournaledWritesAndLaterOnes` recovers from each mode, and continues with a write and two failovers.

For a volume that the earlier firmware has already recovered, see [recovered-volume-loses-later-writes.md](recovered-volume-loses-later-writes.md).
