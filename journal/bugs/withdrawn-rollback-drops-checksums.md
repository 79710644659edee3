# A withdrawn rollback left volumes without checksums for a time

An independent model that tested upgrades suspected two more triggers of [a stalled rollback](stalled-rollback-ends-journal.md).

| Suspicion | Result in the simulator |
|---|---|
| A cache becomes unsavable after the announcement, and holds the rollback with the journal off | No. The controller's error withdraws the announcement. `CacheThatBecomesUnsavableAfterTheAnnouncementRestoresTheJournal` tries each transaction |
| A lost block holds the rollback, and other volumes have no checksums | Yes, until the scrub had built them again from what the drives held, corrupt or not |

**Cause.** Each volume retired its map as soon as its own conversion had ended. A new owner finds an earlier owner's lost block only during
that conversion, so no check refuses the rollback before.

**Fix.** No map is retired until both controllers report, for the same generation, that all their volumes are converted (`converted_generation`,
mirror protocol 5). A change of owner is a new generation, so no volume falls between the two reports. A lost block, a failed drive, a pause or a
missing partner during the conversion now leaves every checksum in force.

**Test.** `RollbackBesideLostBlock.VolumesOfBothControllersKeepTheirChecksums`. Its earlier form was the expected failure.

**Cost.** One more exchange of reports before the maps are retired, and another for each transaction in between.

**Open.** A withdrawal between the retirement and the fall of the level still drops the checksums: `KnownIssue.RollbackThatCannotWriteTheLabels*`.
So does any withdrawal for the volumes of a partner below protocol 5. And the conversion records its progress by making unwritten and discarded blocks `unverified`.

| Rejected by reasoning | Why |
|---|---|
| Retiring the maps in the transaction that lowers the level | It releases the metadata extents while the other owner still reads and writes them, so a read would fail |
| Restoring the old root after a withdrawal | Writes since the retirement have no entries, and only their owner's memory could list them |
