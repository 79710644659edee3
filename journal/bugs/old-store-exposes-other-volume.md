# An accepted old store exposed another volume's data

Found by an independent model that tested the runbooks.

**Symptom.** At format level 2, a volume is deleted, another gets its extents, and `--accept-data-loss` accepts a store from before that.
The revived volume returned the other one's data. Another model showed the same at level 3, with a resize into those extents.

**Cause.** Only the lost store recorded the deletion, and level 2 has no checksum that ties a block to its volume.

**Fix.** Before the enclosure grants extents, a drive's label page durably has the deleted volume IDs (`deleted_volumes.cpp`). A start refuses a store
that lacks one of those deletions, at either file version, and `--accept-data-loss` repeats them. IDs are never reused, so a record of any age is
true, and none has to be cleared. Earlier releases ignore that part of the page.

| Rejected option | Reason |
|---|---|
| A file beside the store | After a restore of the drives and the store, it would delete the volume that the restore was for |
| Allocate unused extents first | It only postpones the reuse |
| A list of the latest deletions | It overflows. The live IDs are bounded |

**Test.** `test_accepted_old_store_revives_no_volume_whose_extents_were_reused`.

**Cost.** 24 parallel label writes before the first grant after a deletion or a start. The grant waits for one.

**Limit.** An enclosure of an earlier release writes no record.

## A volume that stays offline after the command

An independent model reported a damaged journal record after an accepted old store, without batteries. That store's checkpoint precedes records
whose segments were reused, so the replay is right to stop. In 8 of 8 runs, with overwrites, handovers or a deletion after the copy, the documented
`volume recover --accept-data-loss` brought the volumes back. Nothing was changed.
