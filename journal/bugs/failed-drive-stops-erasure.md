# A failed drive stopped the erasure of all others

Found by an independent model that tested the drives. A volume that was deleted beside one failed drive stayed on healthy ones.

## Cause

The first failed deallocation ended the pass, and each retry began in the same order.

## Fix

Each drive has its own set of dirty extents, and a pass skips a drive that fails. Only that drive is retried, so block devices are not zeroed again.

## Test

`ZeroTheHealthyDrivesWhileOneHasFailed`.
