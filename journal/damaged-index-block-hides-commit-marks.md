# A damaged index block hid later commit marks

Found by an independent model that tested the core. With one byte flipped in an early index block and one in the last group's header,
the newest acknowledged block read as older data.

## Cause

The scan of an index ended at its first invalid block.

## Fix

It ends at a read of 32 KiB that has no valid block. The groups are still scanned from the first invalid block on.

## Test

`DamagedIndexBlockHidesNeitherItsGroupsNorLaterBlocks`.

## Cost

At most one more read for each unsealed segment.
