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
| 2156, 4542, 6632, 6914, 7724, 11041, 12289, 16710, 19017, 19643 | A command waits over 1 s without a fault. The array keeps completing about 0.5 to 2 MB/s of writes, so it is probably overloaded. Only their rates were read |
| 11222, 13162 | Two drives fail or hang among 12 devices with 10 + 2 columns, and stripes are written again without end |
| 12062 | The enclosure does not complete a grant, probably because of a failed drive |
| 13637 | A controller that booted on the enclosure's old files refuses the right ones, [as before](../bugs/boot-remembers-an-old-store.md) |
