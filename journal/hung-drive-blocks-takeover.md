# A hung drive delays the takeover of every volume

Open, and found in the project's documents. No fix was built, because one in the enclosure alone would not keep writes going.

One transaction fences all volumes, and the enclosure answers it once their old writes have ended, so that no new owner starts beside an old write.
It could answer at once, and hold only the new commands of the volumes that still have one. That changes the rule on which the write audit and the
zeroing of released extents rely. It also helps only partly: a checkpoint waits for the label of each changed drive, and a replay reads the
pool on all drives.

## What a fix in the enclosure would gain

In the simulator, each drive in turn hung just as the owner died, holding none of its writes. That is the best case of such a fix. One volume
then got up to 1,000 writes of 16 KiB, with a cache of 4 MiB, at format level 3.

| | Drives that stopped the writes, of 24 | Of the 12 with the survivor's half of the pool |
|---|---|---|
| Without batteries | 14 | 10 |
| With batteries | 13 | 9 |

A group counts only after all earlier ones, so one hung write stops its shard's journal. A fix therefore also needs a timeout for drive
commands, after which the pool leaves the segment, and destage and reads give up on that drive.

Letting the new epoch start at once was rejected too. The drive scheduler would order overlapping commands, but not `find_data`, and an
old write would take effect after a new one, which the write audit forbids.

`KnownIssue.HungWriteOfOneVolumeBlocksTheTakeoverOfAnother` and `KnownIssue.HungDriveOfTheJournalPoolStopsAllWrites` show both parts.
