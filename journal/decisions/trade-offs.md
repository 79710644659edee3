# Solo writes, resync order, dirty level and dedicated CPUs

2027-01-08, commit e9400e2, on a 32-core VM at the [reference load](../../docs/performance.md#method). Both sides of each
choice exist behind a switch. The variants ran alternately, with one cycle per run, and each cell lists its runs in order.
No run had a host error, a lost write or a stale read.

## Solo writes: write through, or always journal

A journaled write reaches the drives twice. `solo_write_through` sends a write that overlaps no cached record straight to
its home extent.

```sh
dyad lab benchmark --scale 1 --cycles 1 --events crash --event-duration 19s --uniform-writes --setting solo_write_through=false
```

| | Write through (default) | Always journal |
|---|---|---|
| **150,000 uniform writes/s, 19 s solo** | | |
| Completed op/s | 150,000 in each run | 140,000 in each run |
| Longest wait | 13, 10, 9 ms | 4.4, 4.4, 4.6 s: verdict FAIL |
| p99 | 0.87, 0.86, 0.85 ms | 3.8, 3.6, 3.8 s |
| `single_copy_bytes` reaches 0 | 17.3, 17.2, 17.2 s | 17.0, 17.0, 17.1 s |
| The following resync | 0.45, 0.48, 0.43 s | 2.6, 2.7, 2.8 s |
| **Skewed load, 15 s solo** | | |
| Longest wait | 11, 18, 16 ms | 13, 11, 16 ms |
| p99 | 0.94, 0.96, 0.89 ms | 0.98, 0.91, 0.86 ms |
| `single_copy_bytes` reaches 0 | 12.5, 12.3, 12.3 s | 12.6, 12.7, 12.7 s |
| The following resync | 0.13, 0.16, 0.22 s | 0.51, 0.41, 0.50 s |
| Longest wait of the failback | 6, 47, 17 ms | 5, 5, 5 ms |

Write-through stays, because the journal alone cannot sustain uniform writes on 1 GB/s drives. It barely shortens the
exposure. Its possible cost is the slower failback under skew, which was not profiled, and three runs do not separate it
from noise.

## Resync order: newest first, or oldest first

Destage frees the oldest records, so a resync that starts with the newest never copies those. These runs replace a
controller with a blank one, 1 s after a crash with a full cache.

```sh
dyad lab benchmark --scale 1 --cycles 1 --events none,swap --event-duration 1s --setting resync_newest_first=false
```

| | Newest first (default) | Oldest first |
|---|---|---|
| Resync | 1.53, 2.33, 1.43 s | 2.20, 2.22, 2.08 s |
| p99 | 2.2, 2.9, 1.9 ms | 2.6, 2.9, 2.6 ms |
| Longest wait | 5.9, 5.8, 4.0 ms | 7.0, 5.5, 8.5 ms |

Newest first stays. Its median is 30% shorter, but it also had the slowest run, so the ranges overlap. Both meet 4 s.

## Dirty level: destage early, or late

The skewed load ran for 24 s from a clean cache, and then a controller was killed. There are only two runs of each value.
The scenario is the output of `--events none --event-duration 24s --no-fill --print-scenario`, followed by `kill a` and
`wait no-single-copy`.

| `destage_threshold_percent` | 5 | 50 (default) | 90 |
|---|---|---|---|
| `single_copy_bytes` at the crash | 0.33, 0.31 GB | 2.53, 2.53 GB | 2.54, 2.54 GB |
| It reaches 0 after | 0.7, 0.7 s | 4.0, 4.0 s | 4.0, 4.1 s |

Early destage shortens the exposure about sixfold. Late destage absorbs overwrites: the hosts wrote about 9 GB, and
2.5 GB was dirty.

That experiment had two mistakes. It assumed that dirty bytes grow at the write rate, so it never reached 50%. And it recorded
neither p99 nor drive writes, which are the cost of early destage. A second one, on version 1.1.0, filled the cache, let it settle
at the threshold, and measured 4 s of the skewed load:

| `destage_threshold_percent` | 5 | 50 (default) | 90 |
|---|---|---|---|
| Dirty | 0.3 GiB | 3.6 GiB | 6.6 GiB |
| Drive writes, for 369 MB/s from the hosts | 194, 203, 195 MB/s | 82, 94, 92 MB/s | 90, 85, 89 MB/s |
| p99 | 0.74, 5.5, 0.88 ms | 0.70, 0.86, 0.97 ms | 0.72, 0.81, 0.80 ms |

50 stays: it halves the drive writes of 5, and 90 saves no more. The cache still held records of the fill, so the long-run rates at
50 and 90 may differ.

## CPUs: dedicated, or shared

The resync order's command, with `--shared-cpus` instead of the setting.

| | Dedicated (default) | Shared |
|---|---|---|
| p99 with no fault | 0.88, 1.02, 0.74 ms | 6.0, 6.5, 5.6 ms |
| Longest wait of the crash | 15, 18, 18 ms | 28, 192, 26 ms |
| Longest wait of the replacement | 6, 6, 4 ms | 26, 139, 24 ms |
| Longest wait of the failback | 7, 11, 6 ms | 47, 92, 23 ms |
| Resync | 1.5, 2.3, 1.4 s | 3.6, 3.6, 3.2 s |

Shared CPUs keep every promise, and miss the 20 ms target in every run. [Dedicated CPUs](../measurements/dedicated-cpus.md) stay the
default; they reserve 18 of the 32 CPUs.
