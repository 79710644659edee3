# A zeroed map root revived discarded data

Found in the project's documents, and reproduced by an independent model. With both copies of the root zeroed, discarded data returned and no
block was verified.

## Cause

A blank root passed for a map that had never been written.

## Fix

A blank root is rebuilt from its children, which are written before it. A discard never covers a whole slot of the root in one change,
so no child misses one.

Treating a blank root as destroyed after the first checkpoint was rejected: a volume has checkpoints and no root just after an activation.
Zeroing the children too still passes for a new map. A flag in the recovery record would close that, and needs a format level.

## Test

`ZeroedMapRoot.KeepsDiscardsAndChecksums` and `SplitDiscardOfAWholeRootSlotVisitsItsChild`.

## Cost

One more round trip for the first read of a volume that was never written.
