# The journal pool's preallocation and capacity

All figures are single runs on 32-core VMs that return free memory to their hypervisor, at level 3, with a full cache.

## Problem

With a restore beside the reference load, small requests waited 364 ms in a crash and 1,066 ms in a swap, and large ones 4,152 ms.
On a disk at `--scale 0.14`, the crash took 78 to 373 ms, and the p99 stayed at 50 ms for as long as the controller was solo.

The first guess was a full pool. It was wrong for small requests: no log had "a write waits for journal space". Counters for each
shard, logged every 250 ms, showed two causes.

1. **The pool was not preallocated.** After a minute, 4 of a shard's 80 segments were. Each 64 KiB write queued behind destage,
   and then paused for four times that latency. Once the journal left those segments, a group took 10 ms instead of 0.15 ms in
   memory, and 25 ms instead of 2 ms on ext4.
2. **Large writes stopped at 75% of a shard's part.** No segment is freed until the inherited cache is destaged, which takes about 16 s.
   The busiest shard journals 160 MB/s, and had 1.33 GB.

## Changes

Longest waits of small and of large requests, in ms.

| Build | Solo for | Crash | Swap |
|---|---|---|---|
| Before | 2.5 s | 364, 662; 438, 681 | 1,066, 4,152; 1,527, 2,730 |
| Preallocation without pauses, in writes of 256 KiB | 2.5 s | 35, 363 | 70, 1,830 |
| Also three times the capacity, with a third preallocated | 20 s | 678, 2,990 | 1,033, 2,209 |
| Also destage first on the shards whose journal is filling | 20 s | 116, 1,675 | 694, 1,394 |

Preallocation alone took one run on a disk from 373 and 89 ms to 47 and 17 ms. The larger capacity was not timed by itself at 2.5 s.
Preallocating all of it was rejected: at `--scale 1` it needs 48 GB, which the benchmark's VM does not have.

## What remains

The swap after 20 s exceeds the 1 s limit. It was not profiled. The likely cause is that the busiest shards are then in space that is
not preallocated, while the joiner's new cache competes for new pages of the same kernel. A failback with a full cache takes about
200 ms beside a restore, for an unknown reason. Segments that all shards share would need less preallocated space than fixed parts.
