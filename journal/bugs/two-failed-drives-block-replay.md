# Two failed drives block every replay on a shard

Open, and found in the project's documents. `KnownIssueTwoFailedDrivesWithoutRecordsBlockTheReplay` shows it.

A segment is on one drive, and its index on another. Opening it, writing a group and committing that group change only those two drives. So with both unreadable, a segment
that was never used and one with the newest acknowledged write of any volume leave the other 22 drives the same, byte for byte. A replay that went on could lose that write.

| Option | Reason against it |
|---|---|
| Record each opening on a third drive | It is a new format, and an open segment on the two drives still blocks the replay |
| Skip the half of a controller that has not journaled the volume | The recovery record does not say which slot had each epoch, and the other half is as likely to be hit |

The volumes return with either drive, and [`volume recover`](../../docs/runbooks.md#recover-a-volume) continues without them.
