# The first runs of format level 4

All figures are from a 32-core VM that other builds kept busy, so the times are only indicative.

## Real processes

`scenarios/format-level-4.toml` first passed at commit c460203, with and without batteries. Just before it, `lab benchmark --format-level 4 --scale 0.1
--cores 2 --shared-cpus` passed once in each case, with drives in memory:

| Longest wait | Crash | Hang | Cold restart | Drain |
|---|---|---|---|---|
| With batteries | 57 ms | 327 ms | 884 ms | 33 ms |
| Without | 182 ms | 287 ms | 288 ms | 28 ms |

At `--scale 0.02`, the drives are capped at 20 MB/s, and the run misses its pause limits. It loses no data.

- Each partition kept three stripes of 3 MiB in flight, and every round of a checkpoint's map queued behind them. The cache freed no frame for
  seconds: with batteries, hosts waited 10.4 s after a hang and 17 s in a drain. `WriteWindow` now bounds a batch's latency, which gave 1.2 s and 5.1 s.
- The rest is probably the journal. At 450 writes a second in each partition, most groups have one or two records, and three or four fragments. In one
  `solo` run it wrote 1.2 GB, beside 0.44 GB of destage. So the scenario file has drives of 80 MB/s.

## The simulator's hardware

Level 4's seeds began with the hardware of the other levels, and 51 of 1,000 failed a pause limit. All 12 that were read had drives of 2 MiB/s. A
host's byte costs 7.9 bytes of drive writes in seeds 1 to 60, against 2.5 at the other levels, because a checkpoint of a few frames writes whole rows.

| Change, each added to the last | Failed for a pause limit |
|---|---|
| Capped drives four times as fast | 13 of 1,500 |
| Caches of at least 192 KiB, since a checkpoint takes three times the steps; pools sized for their summaries | 13 of 4,000 |
| Eight times as fast, and no stripe of two pages | 1 of 4,000 |

## What the seeds and directed tests found

- [A slow connection made a new holder choose an old root](../bugs/slow-connection-chose-old-root.md).
- The usable capacity left the partitions no working space. With 32 segments each, seed 1123 still found none within that capacity, so it is 64.
- The ends of unaligned discards added pages to a full pool, until its destage stopped.
- A volume stayed offline if only a drained controller had its records.

## Seeds 1 to 20,000

At commit 92ace72, 14 fail. None loses data or gives a host an error.

| Seeds | Cause |
|---|---|
| 2156, 4542, 6632, 6914, 7724, 11041, 12289, 16710, 19017, 19643 | A command waits over 1 s without a fault. The array keeps completing about 0.5 to 2 MB/s of writes, and [is overloaded](#the-ten-pauses) |
| 11222, 13162 | Two drives fail or hang among 12 devices with 10 + 2 columns, and stripes are written again without end |
| 12062 | The enclosure does not complete a grant, probably because of a failed drive |
| 13637 | A controller [stored the position of the enclosure's old files](../bugs/boot-remembers-an-old-store.md#a-running-controller-stored-the-old-copys-position), and refused the right ones. It is fixed |

## The ten pauses

These figures cover the second in which the command waited. No seed stalled: the longest time between two completed writes was 32 to 141 ms, with 26 to 95
checkpoints. No timer delays those, since in a cache of under 256 frames each batch makes one due. 28 to 107 commands were outstanding.

| Seeds | Limit | Evidence |
|---|---|---|
| 6632, 11041, 19017 | The drives' cap of 16 MiB/s | They wrote 15.7 to 16.3 MiB for 1.2 to 1.9 MiB of completed host writes. The foreground, which is the journal and roots, had over half |
| 2156, 4542, 12289, 16710, 19643 | A TCP window of 6 KiB to the enclosure | The busiest connection's window was full for 50 to 90% of the time, and the next one's for 15 to 83% |
| 6914 | Probably the same | Two windows were full for 37 and 35% |
| 7724 | A checkpoint's serial steps | No cap and no full window. A shard has 64 frames, and a checkpoint took 36 ms, with storage delays of up to 7.4 ms |

In nine seeds, hosts also repeated commands, in up to 8 attempts, mostly after resetting their paths at the I/O timeout of 250 ms. The allowance for queueing knows neither the
window nor level 4's bytes, so it does not classify these seeds as overloaded. It was left as it is.

No step can simply be dropped: each page of the map has the checksum and the final address of its children, the root those of the map, and the marker follows the root (S6).
The next checkpoint already overlaps the marker. Keeping a small newest run inside the root would remove the map's one or two steps. That was not built.

## Without the faster hardware

Seeds 1 to 1,000 ran once more with the caps, caches and stripes of the other levels, and with a check that accepts any wait while the host's volume is served.
27 failed and 35 were overloaded, all by waiting: none lost data, gave a wrong answer or crashed. The seven failures that were read had drives of 2 MiB/s, and kept completing
writes. So the faster hardware hides the cost of small checkpoints and journal groups on very slow drives, and no other defect that these seeds reach.

## Directed tests that do not run at level 4

100 of them, which do not obviously need the older layout, ran at level 4, and 42 failed. By their messages, most assume that layout, a mode, or the throughput of level 3.
16 tests of load and sharing ran again with units of 1 MiB and 10 + 2 columns, where four passed. These failures show properties of the store:

| Test | Result |
|---|---|
| `DestageStarvation` | A volume with one record got a turn only after as many batches of the busy volume as that had records, divided by two. Turns now follow batches |
| `JournalOverload.SmallWritesToManyVolumesKeepThePauseLimit` | It misses the limit of 2 s with both geometries, on drives of 3 MiB/s. The probable cause, from reading: `StreamSink::is_ready` lacks the window for a whole shard that level 3's pool has (`can_start_request`), so only windows for each volume limit the journal's queue |
| `NoisyNeighbor`, two tests | The quiet volume's p99 rises 2.6 and 7.7 times, or 173 and 92 times with the large units and a cache of 16 MiB. The limit is 2. Not diagnosed |
| `ForwardedWriteStarvation` | A write of 1 MiB waits 1.7 to 1.8 s, against a limit of 1 s. Not diagnosed |

## The first refused write

It waits 2.2 s: 2 s are the timeout in which other partitions may return a region. A partition cannot tell whether they will, so a shorter timeout, or one
that starts with its request, would refuse writes for which the pool has space. Removing the wait needs each holder to report that it has nothing
to return, and the assignment to carry that. It was not built. `FullPool`'s tests also pass on their earlier drives of 1,536 KiB, apart from the precondition of 1 MiB of usable capacity.

## Seeds 60,001 to 63,000

At commit a5d684b, three miss a pause limit, and none fails otherwise. 61328 writes at its drives' cap, and 62306 has a window of 6 KiB. In 62368, the survivor's
I/O thread is starved for 12 ms an iteration, with that window, and no write completes for 1.8 s. It was not traced further.
