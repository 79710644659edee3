# A zeroed map root revived discarded data

Found in the project's documents, and reproduced by an independent model. With both copies of the root zeroed, discarded data returned and no
block was verified.

## Cause

A blank root passed for a map that had never been written.

## Fix

A blank root is rebuilt from its children, which are written before it. A discard never covers a whole slot of the root in one change,
so no child misses one.

Treating a blank root as destroyed after the first checkpoint was rejected: a volume has checkpoints and no root just after an activation.

Zeroing the children too still passed for a new map. So once the root is durable, its owner writes a marker to the probe sectors of four other
drives. With a marker, the blocks of a blank child are `unknown`. A flag in the recovery record was rejected, since it needs a format level.

The first version let the scrub write the marker while the root's first write was in flight. After a power loss, a new volume then gave media errors.
Seed 2444 found that. Only `update_map` writes the first marker now, after it has stored the root.

## Test

`ZeroedMapRoot.*` and `SplitDiscardOfAWholeRootSlotVisitsItsChild`.

## Cost

One more round trip for the first read of a volume that was never written. Each owner reads and writes four markers before its first checkpoint
of a volume. If only the root of a volume above 4 TiB is destroyed, its ranges of 4 TiB that were never written give media errors.
