# A recent copy of a drive passed

Found in the project's documents, and reproduced by an independent model. The enclosure was killed just after a write-through or a journal write, and
accepted copies of drives that lacked it.

## Cause

A checkpoint advances the drives' change counts before it releases records. A write-through or a journal write has no checkpoint, and relied on the
commit of each second. A file that was renamed over was noticed by a poll, up to 45 ms later.

## Fix

A first, partial fix [used a write-through only under pressure](unverified-sectors.md).

Now each sync of a drive advances a count in its label page, syncs, and then stores the count durably in the file `write-counts`. Only then is a FUA
write or a flush acknowledged. A copy from before the write has a lower count, and a start refuses it. Each change also compares the file's name with its
inode after it has completed.

| Rejected option | Reason |
|---|---|
| A label write and a store commit for each acknowledgement | At least four more syncs in sequence, on the thread that serves takeovers |
| No sync of `write-counts` | It would miss a copy from just before the enclosure's own power loss |
| The count on another drive | A copy of all drives would pass |

## Cost

At file version 2, a journal write has two syncs instead of one. Block devices no longer use their own FUA. Mirrored writes do not wait for either.

Random 4 KiB writes per second without batteries, in three alternating runs of 3 s, on a 32-core VM that other tests kept fully busy:

| Drives | Queue depth | Before | After |
|---|---|---|---|
| Disk | 1 | 407, 432, 266 | 223, 199, 169 |
| Disk | 32 | 10,139, 10,054, 3,712 | 5,198, 5,483, 3,506 |
| Memory | 1 | 3,439, 3,043, 5,343 | 6,081, 2,353, 4,890 |
| Memory | 32 | 32,442, 28,473, 56,073 | 54,085, 22,343, 47,935 |

So on that disk such a write takes about 4.7 ms instead of 2.4 ms. In memory the noise exceeds the difference.

Solo writes are journaled too, so a crash costs more. These are the median and the worst longest wait of `dyad lab benchmark --scale 0.07 --cycles 2
--events crash --event-duration 3s --data-dir DISK`, on that VM with a load average of 70 to 90:

| Run | Before | After |
|---|---|---|
| 1 | 660; 711 ms | 1,569; 2,077 ms, which is above the limit |
| 2 | 269; 467 ms | 635; 673 ms |

It was not measured on an idle machine.

The audit with 8 jobs, beside four upgrade tests on one saturated disk, failed 30 of 400 cases. The 18 that were examined exceeded a pause limit, or twice
waited 30 s for I/O; 14 of them had no batteries. An earlier build that already had this sync failed 1 of 400 with 6 jobs. With 2 jobs, `nobattery-mixed-kill_beside_bulk_writes`
exceeded its limit in 3 of 4 runs, with waits of up to 2.1 s, and in 1 of 4 at 459ba90, with 1.2 s. Those waits had [two older causes](large-writes-starve-on-slow-syncs.md), which longer commits make worse.

## Limits

A copy of a drive in use that reads its data before a write and its label page after it has the new count. No count can show that.

## Tests

`RefuseADriveThatLacksOnlyTheLastWrite`, `FailTheFirstWriteAfterADriveIsRenamedOver` and `LargeSoloWrite.GetsARecordWhileDestageIsNotUrgent`.
