# A withdrawn rollback leaves volumes without checksums for a time

An independent model that tested upgrades suspected two more triggers of [a stalled rollback](stalled-rollback-ends-journal.md).

| Suspicion | Result in the simulator |
|---|---|
| A cache becomes unsavable after the announcement, and holds the rollback with the journal off | No. The controller's error withdraws the announcement. `CacheThatBecomesUnsavableAfterTheAnnouncementRestoresTheJournal` tries each transaction |
| A lost block holds the rollback, and other volumes have no checksums | For a time. The announcement is withdrawn, and the scrub builds them again: `RollbackBesideLostBlock` |

**Cause.** Each volume retires its map as soon as its own conversion has ended. A new owner finds an earlier owner's lost block only during
that conversion, so no check refuses the rollback before. The scrub then builds checksums from what the drives hold, corrupt or not.

**Open.** A fix would retire no map until both controllers have converted all their volumes. That needs a further round of readiness
between them, and was not built. `KnownIssueOtherVolumesAreUnverifiedUntilTheScrub` shows the bug.
