# The checksum table had one copy

Found in the project's documents, and reproduced by an independent model. One destroyed sector made 64 intact blocks unreadable, and a failed drive also failed
the blocks of the drive before it. If the writes of a block and of its entry were both lost, the previous version was served.

## Fix

Each table sector has a second copy, 12 drives further, in the second half of the metadata extents. Earlier firmware accepts longer extents, and the
controllers double those of existing volumes in the background.

A sector has no spare byte, so one spare bit of each entry forms a 64-bit seal: a sequence and a CRC32C. The newest intact copy counts. The firmware of 3f144f6
writes only the first copy, which breaks the seal, but its entries have no digest. The first copy then [overrides the second](stale-table-copy-loses-old-firmware-writes.md).

| Rejected by reasoning | Why |
|---|---|
| Accepting a block that matches either copy | After a lost write of the block and of one copy, the stale pair matches |
| Requiring it to match both | Every lost or corrupt write of either copy would lose blocks |
| Parity sectors, or a hash in the map's leaf | The node area has 8 spare rows for 448, and parity needs 20. A hash cannot tell which block is stale |
| Repairing a copy when it is read | After an upgrade, each first read would wait for two FUA writes. The scrub repairs instead |
| The second copy on the adjacent drive | It was built first. One run of lost drives then takes both copies |

A volume has one copy until the scrub has passed after an upgrade or after its extents grow, since that moves the second half. It keeps one if the drives are full.

## Tests

`TableDamageTest`, and the `ChecksumTable` tests of copies. The scripts of both bugs pass.

## Cost

Metadata takes 0.45% of a volume, not 0.22%. A miss in the table's cache takes two reads, and an update two FUA writes. A failed drive stalls the destage of 3 in 24 blocks, not 2.

`dyad lab benchmark --scale 1 --cycles 1 --events crash --seed 1` ran alternately on a 32-core VM, with batteries. The later builds also have the digests, the
[rewrite of nodes](failed-map-sync-loses-write.md) and unrelated fixes, so no change is measured by itself. Each cell has the longest wait of each run, and no run lost data.

| | Crash | Rejoin |
|---|---|---|
| **Reference load**, ms | | |
| Before | 27, 30, 19 | 10, 5, 6 |
| After | 25, 38, 31 | 19, 16, 18 |
| **`--uniform-writes --event-duration 19s`**, s | | |
| Before, in two series | 1.1, 0.02, 0.1; 4.1, 0.04, 0.05 | 1.8, 0.1, 0.2; 6.1, 2.2, 1.0 |
| A write-through's intents in both copies | 5.0, 4.9, 4.6 | 5.5, 5.1, 5.1 |
| Its intents in the first copy only (kept) | 3.6, 3.3, 3.3 | 5.1, 4.6, 4.3 |

The uniform writes exceeded a pause limit in 4 of 6 runs before, and now do in every run. The likely cause, which is not profiled, is the drives' cap: the foreground gets
800 MB/s, and 150,000 write-throughs a second needed 768 MB/s with their table sectors, and now need 845. The second copy stays, because without it two lost writes give wrong data.
