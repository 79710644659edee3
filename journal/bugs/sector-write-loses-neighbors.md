# A sector write lost its neighbors in a drive outage

Found in the project's documents, and reproduced by an independent model. After an outage of 6 s, the other sectors of partly written
blocks gave media errors.

## Cause

After 100 failed attempts, `merge_home_sectors` took an unreadable block or entry for lost, and stored that once the drive was back.

## Fix

The records wait until the block is readable, overwritten or discarded. Only if the other sectors are readable, and the block
[is found bad](drive-outage-erases-checksums.md), are the new sectors written without their checksum.

## Test

`FlappingDataDriveKeepsTheNeighborsOfAWrittenSector`, `SectorWriteWaitsForItsUnreadableBlock` and `WriteOfABadSectorClearsIt`. The last two
replace `SectorWriteLosesAnUnreadableBlockOnlyIfTheErrorLasts`, which expected the loss.

## Cost

A sector write into a block that is really bad stalls that volume's destage until the whole block is written or discarded.
