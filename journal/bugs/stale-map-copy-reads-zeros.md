# A stale copy of a map node read as zeros

Found by an independent model that tested the drives. After one lost write of a node and the failure of its other copy's drive, an
acknowledged block read as zeros.

## Cause

The only readable copy was trusted, and was even written over the unreadable one. The scrub used cached nodes, so it never saw the stale copy.

## Fix

While a copy is unreadable, it is not overwritten, and zeros are served only if the block's drive has them too. The scrub compares both stored
copies with the cached node.

Failing every read below such a node was rejected: one failed drive would make whole volumes unreadable.

## Discards

A copy that had missed a discard still served that data, until it was deallocated or the scrub had repaired the copy. Conversely, a discarded block
gave a media error beside an unreadable copy, which might have listed a later write. The readable copy is a valid earlier state, so only a third
witness can decide, and the node area has no room for a third copy: the map fills 56 of its 64 rows.

The checksum table is now that witness. After the map, a batch gives its discarded blocks the entry of a block of zeros. Revived data does not
match that entry, and a later write would have replaced it.

**Open.** A batch does that for 64 MiB of discards, and skips a discard that does not fit. It also goes on if a drive rejects the entries.
`KnownIssue.StaleNode*` and `KnownIssue.FailedDriveOfANode*` show the rest.

| Rejected by reasoning | Why |
|---|---|
| Entries for every discard | The checkpoint would wait for 4 GiB of table writes for each discarded TiB |
| Deallocating before the checkpoint | A slow deallocation then stops the volume's destage, and soon its writes |
| Writing the covered child nodes too | A parent that says `checksummed` for a whole slot leads no reader to its child |

## Test

`StaleMapCopyTest`, `StaleNodeBesideAnUnreadableCopy.*` and `FailedMapLeafDrive.*`.

## Cost

Eight sector reads for each 4 MiB that is scrubbed. A batch with discards updates up to about 256 more table sectors, or one for each small discard.
While a node's drive has failed, its discarded blocks without such an entry give media errors
if they are still allocated. A first version did that below any such node, so one failed drive reached all volumes through their roots. An independent model
found it in a review, and `FailedMapRootDrive.LeavesDiscardedBlocksReadable` shows it.
