# Format level 4 in memory: every event in three profiles

These runs repeat [the first full-size runs](level-4-at-full-size.md) on commit 14d0cc4, with the full warm-up, more cycles, upgrades and failed drives.
The VM has 32 cores (AMD EPYC) and 128 GiB, was idle, and had prefaulted memory. [docs/performance.md](../../docs/performance.md#format-level-4) has the medians.
**Only crashes, swaps and failbacks of `cached`, and failbacks of `large`, have the ten cycles that the targets ask for.** No run was profiled.

## The runs

Each run is a `dyad lab run` of cycles that `dyad lab benchmark --format-level 4 --scale 1 --print-scenario` generated, joined so that they share one warm-up or ageing. Histories were in memory too.
"All" is a swap, a crash, no fault, a hang, a drain, a cold restart, an upgrade and a rollback, in that order. A swap cycle begins with a crash.
No run was dropped or stopped. Each passed, with its read-back, and the 284 million checked operations had no violation.

| Run | Profile | Cycles | Arrays | Duration, s | CPU wait for the hypervisor, s |
|---|---|---|---|---|---|
| 1 | `large` | All, and a swap | 1 | 198 | **38** |
| 2 | `cached` | All, and 4 swaps | 2 | 217 | 1.3 |
| 3 | `aged` | All, after 15 s of rest each; 2 swaps without a rest; a crash and a swap with a rest and `--failed-drives 2` | 1 | 551 | 1.9 |
| 4 | `cached` | A cold restart after `--solo-duration 60s`, and 4 swaps | 1 | 163 | 0.6 |
| 5 | `large` | 4 swaps | 1 | 130 | 0.5 |
| 6 | `cached` | 6 swaps, a drain, a hang and a cold restart | 2 | 192 | 1.1 |

Run 1 has the worst crash and swap of `large`, and its only cycles of the other events. Its CPU wait may have lengthened them.

These are the longest waits of every cycle, in ms:

| Run | No fault | Crash | Swap | Drain | Hang | Both killed | Upgrade; rollback | Rejoin | Failback | Worst warm-up or rest; fill |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 10.5 | 28.8, 88.0, 38.5 | 27.1, 38.4 | 69.2 | 251 | 1,327 | 293; 284 | 37.2, 24.9, 19.6, 47.7 | 21.2, 26.5, 27.9, 18.5, 37.6, 23.0 | 33; 16 |
| 5 | | 47.4, 20.6, 31.1, 23.0 | 25.4, 22.9, 25.1, 23.0 | | | | | | 13.3, 12.8, 10.8, 17.3 | 11; 9 |
| 2 | 13.1 | 34.8, 21.2, 32.2, 23.2, 24.0, 25.2 | 22.3, 19.0, 18.7, 21.0, 15.3 | 35.8 | 326 | 1,831 | 304; 297 | 21.7, 24.4, 5.4, 36.9 | 31.8, 19.2, 16.2, 10.0, 30.0, 20.0, 22.1, 21.9, 20.6 | 12; 24 |
| 4 | | 19.6 (60 s), 23.5, 28.9, 39.4, 19.9 | 19.6, 15.7, 15.6, 17.3 | | | 469 | | 14.0 | 17.4, 22.4, 24.2, 24.9, 17.5 | 12; 16 |
| 6 | | 24.3, 23.8, 22.0, 17.9, 24.3, 34.1 | 19.3, 19.3, 21.5, 17.4, 19.6, 21.6 | 37.4 | 287 | 1,228 | | 6.4, 22.3, 21.3 | 14.7, 27.2, 16.1, 20.1, 25.2, 26.9, 9.1, 23.3, 19.5 | 13; 12 |
| 3, rested | 10.2 | 36.1, 32.1 | 12.9 | 17.9 | 220 | 651 | 290; 297 | 19.6, 23.7, 7.2, 11.1 | 19.6, 21.2, 31.4, 15.0, 28.4 | 54; 34 |
| 3, no rest | | 25.2, 48.8 | 11.2, 16.8 | | | | | | 16.7, 16.7 | None; 43 |
| 3, two failed drives | | 34.9, 30.3 | 20.3 | | | | | 17.6 | 39.4, 24.9 | 57; 33 |

A drive's failure cost at most 10 ms, the rebuild 26 ms and a replacement 28 ms. After the failback, the rebuilds needed 13 and 10 s more, with a p99 of 4.5 and 4.6 ms against 3.6 with no fault.

## Where the time goes

Each column is one crash at or next to its profile's median, except the last. Times are in ms. The limit is two enclosure transactions, about 4 ms. The last two phases overlap.

| | `cached`, run 2 | `large`, run 5 | `aged`, run 3 | Two failed drives | Worst: `large`, run 1 |
|---|---|---|---|---|---|
| Longest wait; its start after the kill | 24; -1 | 31; 459 | 32; -2 | 35; 0 | 88; 409 |
| Half, 90% and all of the hosts | 20, 22, 24 | 19, 25, 31 | 25, 30, 32 | 28, 31, 35 | 26, 71, 88 |
| p50; p99 | 2.5; 9.4 | 2.3; 16 | 2.3; 8.9 | 2.4; 7.9 | 3.2; 19 |
| Detect, fence, recover | 1.1, 3.5, 4.0 | 0.9, 3.4, 3.3 | 4.1, 4.7, 3.0 | 1.1, 7.2, 6.2 | 1.5, 2.5, 2.6 |
| Hosts' retry; end of the backlog | 2.9; 18 | 3.5; 15 | 3.3; 20 | 0.3; 20 | 3.0; 16 |
| Survivor's user + kernel time, % of a core, with polling | 294 + 325 | 276 + 343 | 305 + 317 | 315 + 305 | 316 + 304 |
| Enclosure's | 174 + 406 | 184 + 399 | 177 + 414 | 185 + 414 | 160 + 377 |
| Survivor's peak anonymous memory, MiB | 548 | 504 | 534 | 606 | 499 |
| Bytes per host byte: journal, destage, collection, map | 1.36, 1.77, 0, 0.09 | 1.43, 1.76, 0, 0.11 | 1.37, 1.79, 0.02, 0.13 | 1.37, 1.48, 0.01, 0.13 | 1.40, 1.59, 0, 0.09 |

The takeover takes 7 to 15 ms, and the backlog 15 to 20 more. The tail from 90% to the last host is 2 to 6 ms, and 17 in the worst cycle. These runs do not show why those hosts were last.

| Other events | Longest wait; its start after the event | Half; 90% of the hosts | Phases |
|---|---|---|---|
| Hang, 4 cycles | 220 to 326; 1 to 4 | 181 to 277; 209 to 316 | Detect 102 to 116, fence and recover 6 to 11, hosts' retry 18 to 29, backlog 86 to 199 |
| Both killed, 7.2 GiB dirty, 3 cycles | 1,228 to 1,831; 195 to 379 | 1,052 to 1,613; 1,156 to 1,722 | Fence and recover 7 to 13, backlog 145 to 251 |
| Both killed, `aged` | 651; 196 | 558; 630 | Fence and recover 40, hosts' retry 186 |
| Both killed after 60 s solo | 469; 112 | 380; 399 | Fence and recover 69, hosts' retry 91 |
| Upgrade and rollback, 6 cycles | 284 to 304; 1,627 to 2,498 | 270 to 287; 278 to 298 | Evictions pause 16 to 53, and handovers 18 to 29 |
| Drain, 4 cycles | 18 to 69; 58 to 268 | 16 to 48; 17 to 62 | Evictions pause 6 to 64, and handovers 12 to 28 |

## What stands in the way

| Target | Measured | Evidence |
|---|---|---|
| Crash 20; 40 ms | Medians of 24 to 34, and at worst 88 | The backlog, which [an earlier profile](takeover-at-level-4.md#the-crash) attributes to the busiest shard's core. In five of the seven crashes of `large`, the longest wait began 0.4 to 1 s after the kill, so not in the takeover. Not diagnosed |
| Swap 15; 30 ms | Medians of 19 in `cached` and 25 in `large` | The p99 of a swap is 8 to 10 and 15 to 18 ms, about that of the solo period before it. All but one of the longest waits began over 0.5 s after the replacement. Not diagnosed |
| Drain, rejoin and failback 15; 30 ms | Up to 69, 48 and 39 | In the worst drain, the eviction's backlog took 53 ms. The phases of rejoins and failbacks were not kept |
| Upgrade and rollback 15; 30 ms | 284 to 304 | All hosts wait about equally, late in the event, and over five times as long as any pause of a controller. That fits the enclosure's restart, which was not timed. The controllers report pauses of 16 to 53 ms, which miss the target too |
| Hang 140; 160 ms | 220 to 326 | Detection takes 102 to 116 ms, and the backlog about as long again |
| Both killed 0.4; 0.8 s | 1.2 to 1.8 s with 7.2 GiB dirty | The longest waits begin after the process has started, and far exceed the reported phases. The cycle after 60 s of solo destage waited 469 ms, and that of `aged`, whose cache does not fill, 651. Admission into a full cache is the suspect, and is not confirmed. **The margin to the promised 2 s was 169 ms** |
| `single_copy_bytes` 0 in 20 s | 21.9 s in `large` | The journal took 1.45 and destage 1.28 bytes per host byte, about 1,050 of the drives' 1,200 MB/s with the map. `cached` took 14.9 and 17.9 s, and 15.5 s after a crash |
| 512 MiB beyond the cache and the map cache | Peaks of 701 MiB in `large`, 729 in `cached` and 629 in `aged` | These include the map cache, which is at most 64 MiB in `large` and about 12 in `aged`, so both miss. [The breakdown](store-costs.md#memory) is of an earlier commit |
| 8 GB dirty in `aged` | 5.9 to 6.4 GiB after a rest, and once 3.8 beside failed drives | `saturate-cache` ends when the dirty data stops growing. So `aged` met a smaller cache load than the other profiles |

Not run: a cold restart after a long solo period in `large` or `aged`, other events beside failed drives, and any run without batteries.
