# A recovered volume lost later writes

Found by an independent model that tested the log.

**Symptom.** A write that was acknowledged after `volume recover` was lost at a later takeover.

**Cause.** The recovery skipped the replay, so new records got LSNs below `journal_start_lsn`.

**Fix.** A recovery always stores `solo`, whose takeover replays the journal.
See [recovery-drops-journal.md](recovery-drops-journal.md).

**Test.** `VolumeRecovery.KeepsJournaledWritesAndLaterOnes`.

## Volumes that 3f144f6 has already recovered

An owner whose log is below `journal_start_lsn` lowers that value in its next transaction. In `solo` it also unlists the evicted cache, which lacks
the records since the eviction.

This was rejected at first, because the pool frees segments on the rule that the value never decreases. The pool now applies the value only to earlier
epochs, so records of the established epoch wait for their checkpoint. Making the log jump instead would have needed a takeover from a live owner.

**Test.** `EarlierRecovery.WriteBelowTheStoredJournalStartSurvivesATakeover` stores such a record, and failed without the fix. It was not run on files
that 3f144f6 itself had recovered. A write that the old firmware acknowledged is still exposed if that firmware dies before it is destaged.
