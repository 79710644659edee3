# The seeds of format level 4

[The first runs](level-4-first-runs.md) gave level 4 faster hardware than the other levels, and about one seed in 1,000 still missed a pause limit. Those
were queues that the [pause check](../decisions/pause-check.md) did not model. A change of timing gives each seed another run, so the old seed numbers no longer reproduce.

## What the seeds did not reach

| Gap | Evidence | Now |
|---|---|---|
| A failed, hung or slow drive overlapped only a crash | From reading | They are faults of every episode. In 2,500 seeds, each overlapped about 330 takeovers and 80 power losses of the enclosure |
| No pool was nearly full | The data was a few percent of a pool, whose size comes from 64 segments for each partition | About 2.4% of the seeds fill theirs until it refuses writes, and then run faults |

Lost, torn, corrupt and misdirected writes each occur in 61% of the seeds, and a power loss of all machines in 43%. CTest requires each of these states.

## What they found

None lost data or gave a wrong answer. The first version of the full pool failed in 27 of about 75 runs.

| Defect | Effect | Fix |
|---|---|---|
| A journal's wait for failed drives ended only with a successful group. The volumes became mirrored, so none was left to retry | Every later solo write of the partition waited forever | The wait ends when no record is left |
| A failed drive had nearly all free units of its device, which then limited the count of free segments | A nearly full partition waited forever, with free units on all other devices | The count may leave such a device out, as the allocation already did |
| The collector's moves caused checkpoints, which counted as new work | It never gave up, so writes were neither admitted nor refused | Only checkpoints with a volume's records count |
| The headroom was negative, and a new holder had no journal segment | Even discards waited forever | An exhausted collector lends its reserve |
| A round's moves found their segments taken | The collector waited for itself | The map lends up to all but two of its segments |
| Each small write that still fitted restarted the search for space | Each later refusal took seconds | A partition stays full until space is freed |
| A round passed over 256 victims in one callback | Up to 4.7 ms of work | It yields |
| A handshake that began before the enclosure's power loss ran into its timeout | A command failed up to 1 s after the enclosure had returned | It restarts when the heartbeats reconnect |
| A controller that could send to the enclosure but not receive fenced its healthy partner | A pause of 726 ms instead of under 500 ms | No failover begins while the enclosure is unreachable |

**The full pool runs only with the map's default shape.** With leaves of 16 records or merge steps of two leaves, the map takes many times its reserve, and the partition
still deadlocks. Only tests set those. With the default, 1 of 335 runs failed before the last fix in the table's fifth row. The lending makes that deadlock rarer, and does not exclude it.

In a full pool, discards and the writes that still fit keep restarting the collector. In one seed it wrote 10 MB for 225 KB of host writes, and about 100 queued requests took over 10 s (KI-79).
So that episode requires a completion in every 10 s, and not all of them.

## Hardware

| Drive caps, smallest cache | Failed for a wait | With the check of that time |
|---|---|---|
| Those of level 3: 2 MiB/s, 64 KiB | 21 of 800 | Before the longest queue counted |
| 4 MiB/s, 64 KiB | 10 of 1,500 | Before the journal's roots were modeled |
| 8 MiB/s, 64 KiB | 1 of 1,200 | The same |
| 8 MiB/s, 128 KiB | 2 of about 2,800, both without batteries | Before the frontier's steps were modeled |

So arrays with batteries now have the last row, and the others keep 16 MiB/s and 192 KiB. These stand in the way:

- **A checkpoint's fixed bytes.** It writes whole rows of data and of the map, and three copies of a root of 8 to 12 KiB: 75 KiB or more for 3 to 5 pages. Not writing a row's
  zero columns would need the stripe's width in its pointers.
- **The journal's roots.** A segment of 16 KiB units holds about four groups, and takes a root to name it and one to free it. In one seed, about 100 roots a second were most of the
  foreground's 6 MB/s, for 1 MB/s of host writes. Real units have up to 4 MiB.
- **Path resets.** Once a queue exceeds the 250 ms I/O timeout, a host with a long keep-alive timeout resets its paths, and its writes execute again. One command took 53 attempts (KI-42).

## Seeds 120,001 to 140,000

They ran once, on the product of commit be81ae54 with the pause check of 8801495b. **8 failed, so the aim of none was missed.** None lost data, gave a wrong answer or crashed. 35 were
overloaded and 6 degraded, where a run allows 4. Long queues took 46% of their modeled time.

| Seeds | Cause |
|---|---|
| 122698, 122903, 136653 | No fault, and over 100 requests outstanding on units of 16 KiB. Writes complete throughout, hosts repeat commands up to 7 times, and one waits beyond its allowance |
| 132542 | No fault, and 45 requests outstanding. A write of 12 KiB waits 1 s while 280 others complete, and its host resets its paths to b. Not diagnosed further |
| 133887 | The owner's enclosure link carries 1 MiB/s, and two requests do not complete in 2 s. Probably KI-64 |
| 136154 | One connection from b to the enclosure is cut after failed writes, and no write completes for 1.7 s. Not diagnosed further |
| 126610 | The pool fills during a rebuild, which then does not end. An upgrade waits for it |
| 139695 | A rebuild does not end within 20 s, in a small pool of 12 devices with 10 + 2 columns. Not diagnosed further |

At that rate, CTest's 1,500 seeds fail for about 45% of the commits that change level 4's timing.

## With snapshots

Since then, two of five seeds take snapshots, and the product changed between the batches. **The rate of missed pause limits has not fallen.** No seed lost data.

| First seed | Seeds, about | Missed a pause limit | Other failures, since fixed |
|---|---|---|---|
| 172001 | 5,100 | 4 | 4 were refused a write after their full pool had been emptied |
| 180001 | 4,100 | 6 | 1 sent a command before the enclosure's connections were back |

In most of the ten, other writes complete throughout, while hosts reset their paths and repeat commands (KI-42). Several have a TCP window of 6 KiB.
In 173550, the search for a root never ends behind that window and a delay of 46 ms. In 181031, no write completes for 750 ms, which is not diagnosed.

Foreground priority for every small write of the map made 8 of CTest's 1,500 seeds overloaded instead of 4, and one failed. So the map has it only while the collector lacks headroom.

## Short batches and path resets

On commit 515a16a8, about 7,900 more seeds ran from 200001 and 207001. Three missed a pause limit, which makes 13 of about 17,000. None lost data. **The three still fail on 64d65c32.**
Seeds 173550 and 181031 now pass, only because the timing has changed.

| Seed | Bottleneck | Cache | Drive writes during the wait | Host writes completed |
|---|---|---|---|---|
| 200228 | A TCP window of 6 KiB, with rows of 48 KiB | 128 KiB | 9.3 MB/s | 160/s |
| 200260 | Drives of 8 MiB/s | 192 KiB | 8.3 MB/s | 215/s |
| 204645 | A TCP window of 6 KiB, with rows of 48 KiB, without batteries | 192 KiB | 5.6 MB/s | 65/s |

No fault is in effect during any of these waits. They share two properties:

- **Checkpoints free few records.** In 200228, each wrote about 180 KB for 6 records. A batch closes as soon as no record is left to gather, and a small cache checkpoints after each batch.
- **The late command's host keeps resetting its paths.** Its keep-alive timeout of 5 s makes the array hold its commands beyond its I/O timeout of 250 ms. In 204645 it completed 9 writes, and
  a host without resets 32. From reading, the retry of a forwarded write also loses its turn, since the partner does not report the reset.

Two changes were tried: the commits "Give a retry the turn of a forwarded attempt that is still queued" and "Coalesce short destage batches and their checkpoints". The next commit removes both.

| Seeds | Build | Failed | Overloaded or degraded | Long queues | Their share of the model, at most about 50% |
|---|---|---|---|---|---|
| 1 to 1,500 | Before | 0 | 5 | 98 s | 44% |
| | Both changes | 0 | 2 | 81 s | 48% |
| 200001 to 202500 | Before | 2 | 5 | | |
| | Both changes | 0 | 3 | 176 s | 47% |

**They are not kept.** 4,000 seeds cannot show a lower failure rate, and the run's limit on the drain time comes closer, which is not explained. The directed tests did not run with them.

Prototypes ran on 99 seeds that were selected for long queues. Any change of timing improves such a sample, so compare the rows only with each other:

| Prototype | Long queues | Overloaded or degraded | Failed |
|---|---|---|---|
| Less than a row waits for earlier batches | 94 s | 9 | |
| Also for a running checkpoint | 92 s | 8 | |
| Also, a checkpoint waits for the batches in flight | 83 s | 5 | |
| Also, a batch waits for markers (as in the commit) | 89 s | 5 | |
| That, and it waits for uncommitted records | 97 s | 7 | |
| As in the commit, for less than two or four rows | 74 or 89 s | 4 | 207457 |
| The retry's turn alone | 103 s | 9 | 204645 |
| The retry's turn and the coalescing | 60 s | 1 | 207796 |

In 207457, a host that reset its paths completed 52 of its 128 writes, and one without resets 137 of 156. In 207796, the owner's thread was up to 17 ms late in each iteration behind a window of 6 KiB.
Writes took up to 43 attempts, and the queue did not drain in 10 s (KI-42, KI-62). Neither was traced to a prototype.

Untried: answering 0x300 to a host that has been seen to time out early. It would end the resets, but SPDK's library fails a command at its first path error, so a wrong guess would cost an I/O error.
