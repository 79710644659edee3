# Roots and the segment table

## Problem

A crash may pause I/O for 20 ms, in which up to 16 partitions open. Each must find its newest root without waiting for any two drives,
and allocate a journal frontier. A partition commits several roots a second, and can have 2^18 segments.

## Options

Figures marked "counted" follow from the formats. Only the chosen option of each row was built.

| Question | Options | Chosen because |
|---|---|---|
| Finding the root | All 48 slots: 12 MiB (counted). 48 headers, then the payloads. **Slots that grow away from a common boundary**, so that one read has both headers | 24 reads of 1 KiB, then three payloads |
| When to choose | At the 22nd answer. 5 ms after the 22nd. **At the last answer, or after 100 ms between two round trips** | If a drive has lost a write, the two slowest may have the only copies. The first option fails `SurvivesTwoLostCopies`. The second [lost data in the simulator](../bugs/slow-connection-chose-old-root.md) |
| Live counts | In the entries: a merge that touches every segment rewrites 26 MiB (counted). **In pages of their own** | 1 MiB (counted) |
| Page pointers | All in the root: 109 KiB (counted). **In directory pages** | 448 bytes, and one more read for the first entry of each directory |
| Free space | Formed segments. Two failed drives touch 76% of those with 12 of 24 drives (counted), which must then be disbanded. **Free units** | A segment is formed when it is allocated, so there is nothing to disband. The root lists 384 units in 1.5 KiB |
| Victims | A priority queue, which every merge reorders. **A scan that keeps its best thousandth** | No cost for a count's change |

## Measurements

On drives in memory, with 4 MiB units and 10 + 2 columns. The times are CPU times of one run on a busy 32-core VM, and include the simulated drives.

| Case | Result |
|---|---|
| Opening and first commit, with 2^18 segments and a root of one page | 27 reads of 36 KiB in all, 3 writes, 0.8 ms |
| Loading that table in the background | 3,014 reads of 27 MiB in all, 105 ms, at most 0.13 ms in one callback |
| Choosing and releasing a victim in it | 58 us on average |
| `find_layout` of scattered IDs in it | 274 ns |
| A root after each allocation and release, with the table's own pages | 3.33 writes and 27 KiB for each root |

## What failed

A root waits for the table's pages when its changes exceed the section, and released segments wait for a root. The model test closed
that cycle in three ways, all in a full pool with two failing devices:

1. Each failed stripe released a segment of the table, until the reserve was gone. Such a segment is now freed at once.
2. Changes kept arriving, so the table made several passes without a root, and its emptied segments used up the reserve. One that no
   root has described is now freed at once too, and the reserve covers the last root's pages and the present ones.
3. Allocation avoided suspect drives, so the free units gathered on them, and the reserve was of no use. Reserves are now counted without
   the two devices that have the most free units. A first version removed two more after two had failed, which stopped the collector.

With slots of 8 KiB, the entries of the table's own segments alone exceeded the section. The table now collects them down to half of it.

The model itself was wrong once: it kept one history, but a holder may choose an uncommitted root that its predecessor missed.

After these changes, 2,100 seeds of 25 epochs passed. Each of ten mutations fails a test: ordering by sequence alone, overwriting the newest
slot, overwriting beside an unverified one, choosing at the 22nd answer, ignoring the payload's checksum, reuse after an earlier root,
reuse despite a pin, freeing a described segment of the table at once, a scan that misses released units, and dropping counts that
change during a page's write.
