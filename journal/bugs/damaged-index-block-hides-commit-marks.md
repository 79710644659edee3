# A damaged index block hid later commit marks

Found by an independent model that tested the core. With one byte flipped in an early index block and one in the last group's header,
the newest acknowledged block read as older data.

## Cause

The scan of an index ended at its first invalid block.

## Fix

The first fix ended it at a read of 32 KiB with no valid block, which one unreadable sector still caused. It now ends only at the index's end, or at a seal
with no gap before it. The groups are still scanned from the first invalid block on.

An index with a gap no longer excuses unreadable groups. While an index is unreadable, wrong data in its segment counts as damaged, not torn.

Not fixed: a destroyed last group header whose index is unreadable looks like the end of the log. To wait in that case would
let any failed drive keep volumes offline.

## Tests

`DamagedIndexBlockHidesNeitherItsGroupsNorLaterBlocks`, `CommitMarkIsFoundAfterAnIndexGapOfAnyLength` and `DamagedDataIsNotTornWhileItsIndexIsUnreadable`.

## Cost

Up to 15 more reads of 32 KiB for each unsealed segment. If a power loss tears a write and its index's drive fails too, the volume waits for that drive.
