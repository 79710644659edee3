# A recovered volume lost later writes

Found by an independent model that tested the log.

**Symptom.** A write that was acknowledged after `volume recover` was lost at a later takeover.

**Cause.** The recovery skipped the replay, so new records got LSNs below `journal_start_lsn`.

**Fix.** A recovery always stores `solo`, whose takeover replays the journal.
See [recovery-drops-journal.md](recovery-drops-journal.md).

**Test.** `VolumeRecovery.KeepsJournaledWritesAndLaterOnes`.
