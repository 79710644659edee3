# The reserve omitted the table's second copy

Found by an independent model that reviewed the [second copy](table-sector-loses-64-blocks.md), before any release. Random writes to a sparse volume of 2 TiB
filled the file system. Destage used up the reserve, and stalled with 2.8 MB of dirty data.

**Cause.** The [reserve](reserve-omits-metadata.md) counts four file system blocks for each cached block, and the second copy needs a fifth.

**Fix.** While the enclosure reports exhaustion, table writes go only to the first copy, which [is complete alone](stale-table-copy-loses-old-firmware-writes.md).
A larger reserve was rejected: an enclosure of 3f144f6 keeps its own size, and a small file system has no room for it.

**Test.** `DestageIntoTheReserveLeavesTheSecondCopyToTheScrub` failed before the fix. That model's script passes, with batteries and without.

**Cost.** The sectors that such a destage writes have one copy until space is free and the scrub has passed.
