# A lost write of an ext4 superblock served its previous version

Found by an independent model that tested the drives. It put the earlier superblock back on its drive, and a read returned that with a good status.

## Cause

A CRC is affine, so data that ends in its own CRC32C has the same CRC32C in every version, with any seed. Only CRC32C identified a block's version.

## Fix

Each table entry has a 15-bit digest of the block's CRC-64, from ISA-L. The entry's two masks had 16 bits for 8 sectors. The firmware of 3f144f6
covers the spare bits by the checksum, ignores them otherwise, and clears them when it writes the entry. So it reads our entries, a digest is never stale,
and no format level is needed. The scrub adds missing digests.

| Same weakness | Result |
|---|---|
| The journal pool, where a reused segment can hold an earlier version under a torn or lost write | Each record has a 12-bit digest in the padding of its group and its index block |
| A ring | Open. Its descriptors and pages have no spare byte, and firmware 1.2.0 must read it. It is deallocated behind the checkpoint, so only a ring that wraps before that has stale data |
| Write lists | Unchanged. They are read only after an accepted loss, for blocks whose last write was dropped, so any adopted version is an older one anyway |
| The cache and the mirror link | Unchanged. Neither can return an earlier record's data without memory corruption |

| Rejected | Why |
|---|---|
| Format level 4, with a wider entry | Every table would have to be converted in both directions, and earlier firmware could not own a volume meanwhile. The spare bits reduce the misses from all to 1 in 32,766 with no conversion |
| xxHash | It would be a new dependency. A block would have to contain its own CRC32C and its own CRC-64 with the Jones polynomial to defeat both |

## Tests

`ChecksumTable.VersionsThatEndInTheirOwnCrc32cMatchOnlyTheirOwnEntries`, `EarlierFirmwareAcceptsEverySealedEntry`,
`TableDamageTest.ScrubAddsTheDigestToAnEntryOfEarlierFirmware` and `StaleRecordDataTest`. The finder's script passes.
The first version of the last test failed with and without the fix, because it damaged the wrong segment.

On real processes, an array went from 3f144f6 to this firmware and back three times under a verified load, with kills and resizes on both.
It had no error and no lost block, with batteries and without.

## Cost

One CRC-64 for each block that is destaged, read from the drives or journaled to the pool. See the [measurement](table-sector-loses-64-blocks.md#cost).
