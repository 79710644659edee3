# The write that ends a stall was itself stalled

Found by an independent model that reviewed the code. Once a volume that waited for a bad block had reached its limits, the
overwrite of that block waited too.

## Cause

Only writes over records that lack their data were exempt from the limits of a stalled volume.

## Fix

A write of the block that destage waits for is exempt too, in the cache and in the journal.

## Test

`BadBlockStallTest.DiscardAndOverwritePassTheWritesThatWait`.
