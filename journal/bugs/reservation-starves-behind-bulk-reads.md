# A reservation command starved behind bulk reads

Found in the project's documents, and reproduced by a model.

**Symptom.** A reservation command waited for as long as another volume's backup lasted.

**Cause.** Its confirmation of the epoch needed room in the drive queue, which the backup kept full.

**Fix.** One confirmation for each volume passes the queue's limit. Other volumes' reads still starve.
See [reserve-out-aborted.md](reserve-out-aborted.md).

**Test.** `RepeatedReservePassesReadsThatFillTheDriveQueue`.
