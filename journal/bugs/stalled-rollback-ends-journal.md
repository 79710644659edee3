# A stalled rollback had no journal

Found by an independent model that tested upgrades.

**Symptom.** Without batteries, a dead drive or a full firmware directory held a rollback in `lower-format`, at level 3 with the journal off.
A power loss then lost acknowledged writes.

**Cause.** The announcement ends the journal, and only a pause withdrew it. The level's commit needs every drive's label, and each
controller's readiness needs its boot directive.

**Fix.** `check_lowering` finds failed drives and controllers' errors. They prevent the announcement, withdraw it, and appear as obstacles.
For any other cause, the driver withdraws it once the commit has been due for 2 s. Each withdrawal starts a new attempt, so no earlier
readiness counts, and the next announcement waits four times as long as the last.

That alone failed the dead drive's script: the pool had been released 20 ms after the announcement, before the drive's failure was known, and a new
pool needs every drive. So the pool is now released in the transaction that lowers the level.

An automatic pause was rejected, because a short outage of a drive would then need an operator. A timeout that starts with the announcement
was rejected, because the conversion has no bound.

**Cost.** A withdrawal restores the checksums, which the next attempt removes again. With a cause that no check sees, each attempt
leaves the array without a journal for about 2 s.

**Tests.** `RollbackWithAFullFirmwareDirectoryKeepsTheJournal` fails without the fix. `RollbackWithFailingLabelWritesRestoresTheJournal` covers
the timeout, and was not run on the old code in its final form. Nor was `RollbackKeepsThePoolUntilTheLevelFalls`.

The restarted journal still had a gap: see [withdrawn-rollback-loses-writes.md](withdrawn-rollback-loses-writes.md), whose fix also removes
those 2 s.
