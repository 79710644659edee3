# Snapshots, transfers, conversion and the main job at full size

These are the first runs of release 2.0's features under the reference load. They used two idle 32-core VMs (AMD EPYC, 128 GiB) with prefaulted memory, batteries, and caches and drives in memory.
No run was dropped, stopped or profiled. **A rollback broke the pause limit in all three loaded runs, and a cold restart still comes close to it.**

| Run | Commit | What | Duration, s | CPU wait for the hypervisor, s |
|---|---|---|---|---|
| 1 | 79378927 | Snapshots in `cached` | 83 | 1.3 |
| 2 | 79378927 | The main job, on two arrays | 152 | 2.4 |
| 3 | 79378927 | 256 snapshots of each volume | 147 | 2.9 |
| 4 | 79378927 | Transfers, and peak op/s | 191 | 2.0 |
| 5 | 79378927 | Conversion at 1 GB/s | 145 | 3.7 |
| 6 | 79378927 | Snapshots, clones and restores in `large` | 88 | 0.4 |
| 7 | 6d6bd4d1 | The main job; the second VM's first run | 110 | **28** |
| 8, 9 | 6d6bd4d1 | Conversion at 1 and at 1.2 GB/s | 139; 112 | 4.9; 1.8 |
| 10 | 6d6bd4d1 | The main job | 112 | 4.1 |
| 11 | 6d6bd4d1 | Conversion without load | 80 | 0.1 |

Runs 1, 2, 3, 6, 7 and 10 are scenarios with the `[array]` and `[load]` of `dyad lab benchmark --scale 1 --print-scenario`. Each passed, and their 108 million checked operations had no violation.
The others used the helpers in `benchmarks/`, whose hosts verify each read but record no history. They had no host error. The script that drove the runs is not in the repository.

## The main job

These are the longest waits of every cycle of `cached`, in ms. **No event but the rejoin and the failback has the ten cycles that the targets ask for.**

| Run | No fault | Crash | Swap | Drain | Hang | Both killed | Rejoin | Failback |
|---|---|---|---|---|---|---|---|---|
| 2 | 12 | 26, 27 | 16 | 39 | 235 | 1,022, 684 | 22, 16, 23, 9.1, 20 | 20, 19, 21, 25, 13, 20 |
| 7 | | 33 | 17 | 26 | 241 | 1,918, 1,645 | 18, 46, 15, 8.5 | 20, 24, 22, 18, 25 |
| 10 | | 40 | 24 | 31 | 311 | 1,447, 1,159 | 20, 16, 9.2, 16 | 26, 25, 29, 16, 23 |

### Where the time goes

Each column is one cycle, and times are in ms. The limit is about 4 ms for a crash's two enclosure transactions, and 2 for a handover's one. A hang adds the detection, of about 110.
A swap needs no pause. The limit of a cold restart is the start of the process, which these runs did not time.

| | Crash, run 2 | Swap, run 7 | Drain, run 10 | Hang, run 7 | Both killed, run 2 | Both killed, run 7 |
|---|---|---|---|---|---|---|
| Longest wait; its start after the event | 27; 0 | 17; 1,245 | 31; 186 | 241; 3 | 1,022; 307 | 1,918; 314 |
| Half, 90% and all of the hosts | 21, 24, 27 | 14, 16, 17 | 27, 30, 31 | 199, 227, 241 | 840, 906, 1,022 | 1,664, 1,785, 1,918 |
| p50; p99 | 2.4; 8.7 | 2.6; 8.8 | 2.8; 8.7 | 3.3; 128 | 8.9; 738 | 231; 780 |
| The pause that the array reports | 24 | None | Handover 14, eviction 9.1 | 128 | 155 | 268 |
| Detect, fence, recover | 1.4, 3.0, 5.3 | | | 109, 2.0, 3.8 | 1.1, 7.4, 4.5 | 1.1, 5.9, 5.6 |
| Hosts' retry; end of the backlog | 1.1; 17 | | | 20; 114 | | |
| Survivor's user + kernel time, % of a core, with polling | 303 + 319 | 323 + 301 | 282 + 323 | 322 + 301 | 294 + 223 | 300 + 212 |
| Enclosure's | 194 + 379 | 77 + 193 | 155 + 351 | 153 + 343 | 104 + 241 | 82 + 202 |
| Survivor's peak anonymous memory, MiB | 557 | 794 | 694 | 718 | 666 | 625 |

The backlog after the takeover is still the largest part of a crash, and half of a hang. The tail from 90% to the last host is at most 11% of the wait. These runs do not show why those hosts were last.

**[Serving the oldest read first](survivor-capacity.md#the-cold-restarts-longest-waits-were-reads) did not end the cold restart's long waits.** They were 1,228 to 1,831 ms [before](level-4-in-memory.md), and are now 684 to 1,918.
The four cycles with little CPU wait took at most 1,447. In the three cycles whose details were kept, the longest wait began 0.3 s after the restart, and lasted five to seven times the reported pause.
Whether it is still a read was not recorded. The two VMs also ran different commits, so their difference has no known cause.

## Snapshots

In runs 1 and 6, each series begins with `fill-cache`. It has ten steps `dyad snapshot create`, each followed by `run 250ms`, and the dirty data falls to 4.9 GiB at the least.
Without snapshots, the ten events are `run 300ms`. A separate process timed the commands in a further series. `large` had a warm-up of 20 s, not a minute. Times are in ms.

| | `cached` | `large` |
|---|---|---|
| Longest wait, no snapshot | 9.6, 11, 8.7, 13, 9.6, 9.6, 11, 10, 10, 15 | 8.5, 7.4, 8.3, 10, 14, 8.3, 6.9, 4.9, 5.2, 5.5 |
| One volume | 8.6, 6.6, 13, 13, 12, 12, 13, 8.3, 13, 10 | 11, 7.7, 6.0, 6.9, 5.5, 8.1, 7.4, 6.6, 6.9, 8.5 |
| All 96 | 11, 8.6, 7.0, 9.0, 7.8, 6.9, 10, 7.1, 12, 12 | 8.8, 5.0, 5.3, 6.0, 9.2, 7.2, 6.4, 5.9, 9.4, 7.8 |
| Deleting a snapshot of all 96 | 11, 12, 16, 8.8, 12, 13, 14, 16, 16, 17 | |
| The command `status`, for comparison | 34 to 57 | 35 to 88 |
| The command, one volume; all 96 | 50 to 68; 59 to 71 | 50 to 66; 54 to 74 |
| Clone of the busiest volume's snapshot | | 7,849, 86, 61, 81, 78, 74, 99, 72, 76, 68 |
| Restore of that clone | | 123, 130, 126, 109, 137, 135, 121, 138, 135, 512 |

A snapshot's wait does not show above the machine's noise. The first clone followed a snapshot of a full cache, and waited for its destage. The restore's 512 ms is not explained.
No host waited over 14 ms during the clones and restores.

Run 3 took 256 snapshots of all volumes in 30 s, under the whole reference load and without a fill, and no host waited over 10 ms. With them and a full cache, no fault waited 11 ms, three crashes 25, 27 and 30,
two swaps 17 and 17, a rejoin 31, and three failbacks 19 to 27. Deleting them took 26 s after a fill, with a longest wait of 36 ms, and 13 in the next 8 s.

The reference load is open loop, so run 4 measured op/s in a closed loop: 12 hosts at depth 128, with the same skew, on 96 volumes of 64 MiB with a 1 GiB cache and no cap.
Three runs of 3 s gave 793,000, 762,000 and 832,000 op/s. After 256 snapshots at 15,000 op/s they gave 792,000, 792,000 and 789,000, and after their deletion 834,000, 786,000 and 777,000.

## Transfers

Run 4 had six cores, an 8 GB cache that was not filled, 96 volumes of 64 MiB for the load, and a written volume of 2 GiB. Stream files were in memory.
EXTENDED COPY moved 4 MiB in each command, with one command on each session. Both volumes were on the partner of the sessions' controller, so every read and write was forwarded.
[docs/backup.md](../../docs/backup.md#rates) has the ranges of three exports, three imports and two copies of each kind. An import's three runs fell each time: 509, 472 and 447 MB/s idle, and 342, 304 and 270 loaded.
Why an import reaches half of an export's rate without a cap is not known.

## Conversion

This is `benchmarks/conversion.py` with `ARRAY = ArraySpec(6, 96, 256, 7629)`, and each cap in `DRIVE_MB_PER_SECOND`. [docs/conversion.md](../../docs/conversion.md#rate-and-pauses) has its rates and waits.
Runs 8 and 9 also read the metrics every 3 s. These are the writes of the two busiest volumes, in MB/s, from the last normal sample of the rollback to the next:

| Run | vol1 | vol2 | `dyad_request_wait_seconds_total` of small requests |
|---|---|---|---|
| 8 | 71, 62, 60, 88, 70, 44, 19, 24, 72, 191, 70 | 35, 31, 30, 43, 32, 17, 10, 12, 45, 98, 36 | `conflict` 115,817; `mirror_link` 19,213; `cpu` 669 |
| 9 | 70, 57, 57, 57, 45, 41, 51, 183, 70 | 35, 33, 29, 28, 23, 21, 25, 88, 35 | `conflict` 105,693; `mirror_link` 25,272; `cpu` 3,415 |

During the activations, both volumes kept their rates in every sample, and `conflict` was at most 861 s. No copy began again.

The two volumes fall together because each host has 128 requests for all its volumes, so a wait on one soon stops the others. The pattern fits the `SwitchGate`, which slows a volume's writes to 70% of its destage
with no bound on the time. A rollback's destage writes each small block into extents too. **The gate's state was not recorded, so that cause is not confirmed.**

## A small array with many cores

On a busy machine, `dyad lab benchmark --scale 0.05 --cores 6 --cycles 1 --events none` waited 1,543 and 1,522 ms just after its fill, with no fault, and a third such run 5.9 s in the fill. With `--cores 1` it waited 249 ms.
At `--scale 0.02`, one fill had not ended after 56 s. In the first run, destage submitted about 80 MB while the throttled drives could write 13, and the rest takes 1.1 s at the restored cap.
So the likely cause is the [write windows](../../src/controller/store/destage/write_window.h), which may hold a sixth of the cache. At full size, no fill waited over 32 ms.
