# A stale copy of a map node read as zeros

Found by an independent model that tested the drives. After one lost write of a node and the failure of its other copy's drive, an
acknowledged block read as zeros.

## Cause

The only readable copy was trusted, and was even written over the unreadable one. The scrub used cached nodes, so it never saw the stale copy.

## Fix

While a copy is unreadable, it is not overwritten, and zeros are served only if the block's drive has them too. The scrub compares both stored
copies with the cached node.

Failing every read below such a node was rejected: one failed drive would make whole volumes unreadable. So a copy that has missed a discard
can still serve that data, until it is deallocated or the scrub has repaired the copy.
The readable copy is a valid earlier state, so only a third copy could show that. The node area has no room for one: the map fills 56 of its 64 rows.
That was not built. `KnownIssue.StaleNodeBesideAnUnreadableCopyRevivesDiscardedData` shows it.

## Test

`StaleMapCopyTest`.

## Cost

Eight sector reads for each 4 MiB that is scrubbed. While a node's drive has failed, the discarded blocks that it lists give media errors
if they are still allocated. A first version did that below any such node, so one failed drive reached all volumes through their roots. An independent model
found it in a review, and `FailedMapRootDrive.LeavesDiscardedBlocksReadable` shows it.
