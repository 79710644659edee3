# Without batteries, large writes waited for seconds

Found by the audit's `nobattery-mixed-kill_beside_bulk_writes`. It exceeded its pause limit, and on a saturated disk it waited 30 s for I/O.

## Wrong guesses

It looked like a regression after 459ba90, with four suspects: the [second sync](recent-old-drive-undetected.md), the backlog limit, the pool's reserve and deferred
preallocation. But 459ba90 has none of them, and it also waited 1.4 s with drives in memory, 2.9 s on a disk, and 30 s on a saturated one. The second sync
lengthens each commit, which makes both causes below worse. None of the four was measured by itself.

## Causes and fixes

The longest waits were those of the smallest large writes, of 64 to 80 KiB, which were refused in every attempt.

1. The shards divide the drive window's rate by their queued bytes. Beside a restore with 8 MiB queued, a shard with one such write has about 2% of it, and
   first had to repay its previous write at that rate. An overdue write was exempt from every rate but this one. Now it is exempt from this one too.
2. Each window of slices waited for the commit of the previous one, until the write had been held for 125 ms. With slow commits, the last slice ended after the host's
   250 ms timeout in most attempts. The rest of a journaled write now starts 25 ms after its first slice.

The second fix alone, in the simulator, as the longest wait of 384 KiB writes beside small ones:

| Delay of each FUA write | Before | After | Before, beside a restore | After, beside a restore |
|---|---|---|---|---|
| 10 to 50 ms | 460 ms | 155 ms | 528 ms | 511 ms |
| 40 to 80 ms | 1,781 ms | 237 ms | 1,383 ms | 1,110 ms |
| 55 ms | 501 ms | 193 ms | 744 ms | 1,017 ms |
| 70 ms | 1,550 ms | 238 ms | 2,317 ms | 882 ms |
| 85 ms | 3,087 ms | 976 ms | 3,463 ms | 3,270 ms |

Both fixes, in the audit's case. The three builds ran side by side on a 32-core VM that other tests kept at a load average of about 150.

| Disk | 459ba90 | 6220d46 | Fixed |
|---|---|---|---|
| No added load: failures in 16 runs | 2 | 5 | 2 |
| Their longest wait | 2.9 s | 2.9 s | 2.3 s |
| Two writers of `dd conv=fsync`: failures in 8 runs | 5 | 8 | 7 |

Without added load, the fixed build's two failures followed timeouts of both paths of a host, whose own event loop had stalls of 0.2 to 0.3 s. No idle machine was measured.
In the last row a synchronous 4 KiB write took 15 ms, and the builds ended at different times, so their loads differed.

## What remains

A write can wait 150 ms for admission. If its commit then takes over 100 ms, a host with a 250 ms timeout resets the path, which aborts all its other commands there.
Their retries then wait together, and the resets continue. On the saturated disk, the fixed build kept one write waiting for 51 s in this way.

| Rejected by reasoning | Reason |
|---|---|
| Storing `write-counts` concurrently with the drive's sync | After a power loss, a good drive could look old |
| Storing it concurrently with the drive's next sync | Each write still waits for both syncs in sequence |
| Exempting overdue writes from the backlog limit | In an overload all writes are overdue, so [that bug](journal-backlog-stops-writes.md) would return |
| Refusing a write that would commit too late | Its retry would find the journal busy again, unless a turn were reserved for it |

## The whole audit

At 6220d46, on the same overloaded VM, 18 of 400 cases failed, and none for wrong data. Sixteen exceeded a pause limit. One waited 60 s for its hosts' paths, and one
had a query aborted by a second takeover. Nine of the 18, with that wait, came within the two minutes in which four writers saturated the disk.

With both fixes, and the VM's disk to itself, the audit passed 399 of 400 cases, and none exceeded a pause limit. In a last side-by-side run of the bulk case on
the busy VM's disk, 6220d46 failed 12 of 16 runs and waited up to 3.7 s. The fixed build failed none, and waited up to 1.04 s.

## Tests

`OverdueLargeWriteNeedsTheDriveWindowButNotItsRate`, `JournalOverload.LargeWritesBesideAnotherShardsRestoreKeepThePauseLimit` and
`SlowSyncs.LargeWritesBesideSmallOnesKeepThePauseLimit`. `KnownIssue.SlowSyncs*` shows what remains.

## Cost

On slow drives, a small write can wait behind the rest of a large one after 25 ms instead of 125 ms. Throughput was not measured.
