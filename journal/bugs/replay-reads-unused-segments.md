# On block devices, a replay read every unused segment

Found by an independent model that reviewed the [search of blank segments](zeroed-segment-looks-unused.md), which caused it.

**Symptom.** Beside a pool that only 3f144f6 had used, a replay with a 1 GiB cache read 732 MiB instead of 29 MiB. The amount grows with the cache.

**Cause.** Earlier firmware leaves two thirds of its segments without headers. A device reports no holes, so the scan searched 2.5 MiB of each.
So it did in files without holes.

**Fix.** Until a drive has reported a hole in a half, the scan postpones the half's blank segments. It then searches a sample of about 32 MiB, and prefers those
beside used segments, since the unused ones are consecutive. If the sample has data, it searches all. A half that this release has opened has
no blank segment except a damaged one, so the sample covers it.

The proposed fix, to trust a blank start if earlier firmware held the half, needs a record of that firmware, and would not search at all.

**Measured** on a 32-core VM, with four volumes and drives in memory:

| Replay | Before the search (459ba90) | With it (756656c) | Now |
|---|---|---|---|
| Loop device, 1 GiB cache, pool of 3f144f6 | 28 MiB, 46 ms | 732 MiB, 627 ms | 95 MiB, 124 ms |
| Files, 512 MiB cache, pool and enclosure of 3f144f6, after 3 s of writes | 92 MiB, 65 ms | Not measured | 129 MiB, 76 ms |
| Files, rings of a solo 1.2.0 controller | 1.5 MiB, 3 ms | Not measured | 0.5 MiB, 6 ms |
| Files, rings at level 2 | 1.3 MiB, 2 ms | Not measured | 0.6 MiB, 6 ms |

For one of eight shards of an 8 GiB cache, `PoolScannerTest` read 1,062 MiB before, and requires less than 20 MiB.

**Cost.** A segment whose start and index start are both zeroed can be missed among more blank segments than the sample.
Beside a failed drive, the scan still searches each segment that has a header there.

**Not changed.** In files without holes, a ring with no commit mark is read whole. A bound would let a long zeroed gap end the log in any file, since the
controller cannot tell allocated zeros from a file system that reports no holes.
