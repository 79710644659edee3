# A segment with zeroed or stale headers looked unused

Found by an independent model that reviewed the [previous fix](zeroed-segment-headers-lose-journal.md). With the first 8 KiB of the active segment and
its second header zeroed, eight acknowledged blocks read as zeros after a power loss. So they did if one header was zeroed or stale while the other's drive was failed.

## Cause

A scan decided from the first 8 KiB of a segment and of its index, and believed a single header that said "free".

## Fix

Only two valid headers prove that a segment is free. Without them or a nonce, the scan searches the contents:

- It asks the drives for holes, so a segment that was never used costs no further read.
- An index never holds host data, and its descriptors have their own checksums. So each block is parsed with the nonce derived from it.
- A chunk begins with a group, never with host data, so it gives its own nonce.
- The records of a free segment are dead, and a replay ignores them. A live one keeps its segment, whatever the header says.
- Without any valid header, data that nothing explains is damage. An erasure now keeps the headers, so that it cannot leave that state.

Block devices report no holes. A controller therefore writes headers to each blank segment of its half that it had to read.

| Rejected option | Reason |
|---|---|
| Read more than 8 KiB of each segment | Any fixed length has the same bug, and two thirds of a pool are never used |
| Format every segment, and take blank headers for damage | It needs a stored flag, and so a format level |

**A mistake.** The first version hung every replay: the enclosure refused `find_data` on the other controller's half, and the unit tests use one reservation for both.
It now allows that. An earlier enclosure still refuses, and the scan then proceeds as on block devices.

## Tests

`SegmentDamage` in `sim_test` has each trigger, and `JournalPoolTest` has segments of several chunks. Eight of these tests failed before the fix. The original case passes.

## Cost

A scan has two more commands for each unused segment. Beside a failed drive, it reads the old contents of the free segments that have a header there.
Neither is measured. On block devices, the search of unused segments [took too long](replay-reads-unused-segments.md), and is now a sample.

## No fix: the newest record and its commit mark are both destroyed

A preallocated segment and its index are zeros. Zeroing the last group's data and the last index block leaves, byte for byte, what a power loss during
that group's write leaves. That write was never acknowledged, and an ordinary power loss must need no operator. So no replay can tell the two apart from the drives.
A further copy only raises the number of sectors that must be destroyed. A prefill other than zeros would detect zeroing, but not two lost writes, and would double the pool's writes.
A cache that has the record still supplies it. `KnownIssueZeroedRecordAndCommitMarkLookUnwritten` shows the loss.

## Leads that are no bugs

These are from reading.

- **Unindexed records of an adopted segment** are not known to the check that keeps a commit mark off its record's drive. But a committed one already has a mark on another
  drive, and any other is journaled again. In a segment of earlier firmware, unreadable groups count as damage.
- **A damaged descriptor that was never reported at level 3** has a second copy in the index, which the replay uses.
- **After `restore-cache --allow-corrupt` at level 2, a corrupt record stalls destage.** That level cannot store that a block is lost, so passing the record would serve older data. A write or a discard of the block ends the stall.
