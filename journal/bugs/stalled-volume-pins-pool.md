# An offline or stalled volume stopped the writes of other volumes

The project's documents had it as a limit of capacity. In the simulator, without batteries, it stopped all writes of the shard.

## Cause

A segment is freed only when all its records are dead, and a volume that cannot destage has live records in each segment that it wrote to.
Its limit of a sixth of the pool had two gaps:

- Any write that touched the unreadable block was exempt, although a write of one sector usually leaves the stall as it is.
- The limit began only with a drive error. A hung write causes none, and a volume can go offline when the pool is already full.

## Fix

Once half of the pool is used, only a request that replaces a whole block of the cause is exempt. The last sixteenth is a reserve:
a volume with a live record in an older segment counts as stalled there, whatever the reason.

| Attempt | Result |
|---|---|
| The reserve alone | The other volume stopped after two segments. The newest segments were never urgent, and the hung volume's urgency took all destage turns. Now all are urgent while the reserve is in use |
| Checking only the oldest segment | A second hung volume took the reserve |
| Copying live records to a new segment | Not built. The cache has freed the superseded ones, so the pool would have to read its own segments |

## Cost

Under overload, a busy volume's writes wait at fifteen sixteenths of the pool. While the reserve is in use, a write's admission searches
the older segments. Neither was measured on real processes.

The stalled volume still keeps its segments. A volume that stalls while it writes to the reserve can take the rest of it.

## Tests

`BadBlockStallTest.SectorWritesOfTheBadBlockLeaveJournalSpaceForOtherVolumes` and the three `BlockedVolume` tests. Each failed before its part of the fix.
