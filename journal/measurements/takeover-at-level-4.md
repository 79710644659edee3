# Takeovers at format level 4, in memory

**The question for an idle 32-core VM:** at 150,000 op/s, what do requests wait for after a takeover, in `cached`, `large` and `aged`, and under uniform writes?
A smaller array on a shared VM cannot answer it. It carries the uniform writes that the full size did not, and its waits are mostly waits for a CPU.

The full-size runs are on a 32-core VM with 64 GiB and Linux 7.3, which returns free memory to its hypervisor after 2 s. Each figure is one run, unless a row says otherwise.

## Uniform writes, solo

[An earlier run](../decisions/adoption.md#on-real-processes) completed 139,300 of 150,000 writes/s, with waits of 9.3 s. **The likely cause is the VM's first touch of memory.** The drive files take 1 GB/s of new pages.
A run of 60 s needs more memory than this VM has, so these are `large` with 2 s of warm-up, `--uniform-writes --no-fill`.

| Where the time goes | New pages come from the hypervisor | New pages were touched just before | Limit |
|---|---|---|---|
| Solo period | 15 s | 20 s | |
| Writes/s | 150,000 | 150,000 | 170,000: the cap of 1,200 MB/s at 1.72 bytes per byte |
| Longest wait, ms; its start after the crash | 233; 5.5 s | **36**; 74 ms | About 8: two transactions, and one gathering interval |
| Half, 90% and all of the hosts, ms | 189, 219, 233 | 28, 31, 36 | |
| p50; p99, ms | 8.7; 95 | 4.0; 11 | |
| Requests that wait for `drives`, worst second | 214 | 6 | |
| Survivor's I/O threads, busy | 64 to 78% | 57 to 80% | |
| Enclosure's user + kernel time, % of a core | 23 + 357 | 22 + 145 | |
| CPU wait for the hypervisor, whole run | 97 s | 28 s | |

In the first run, over half of the enclosure's samples are `post_alloc_hook`, where the kernel zeroes a new page, and an eighth wait for a file's lock behind it. The earlier run had 5.3 cores in the enclosure's kernel.
In the second, the journal wrote 1.52 bytes per byte, destage 0.13 and the map 0.06. No product change lies between the two.

Touching all memory before the run does not work on this VM, since it is returned again. For the second run, a process kept all but 3 to 5 GiB touched and marked `MADV_FREE`, and unmapped 128 MiB whenever free memory fell below that.
Its own refill after a run probably disturbed the next one, whose CPUs waited 379 s for the hypervisor. That run of `large` waited 326 and 123 ms in two crashes, and ended when the memory was full. Only its profile is used below.

## The crash

The second run's takeover took 6.9 ms to detect, 3.1 to fence and 3.0 to recover. A crash is detected once all threads of the controller have exited, since its exit guard then resets the sockets.
Samples of every CPU at 2 kHz show what two crashes with a full cache did until then:

| Time after the kill | Crash 1 | Crash 2 |
|---|---|---|
| The I/O threads have exited | 2.8 ms | 0.4 ms |
| The last thread has exited | 3.7 to 5.7 ms | 9.3 ms, behind the exit of a host that had filled the cache |
| The guard resets sockets | 4.8 to over 13 ms | 9.5 to 16 ms |
| The lab reads all of `/proc` to find the killed processes | 1.2 to 12 ms | 2.5 to 9 ms |

All of that shared the three service CPUs. So the lab now keeps its fill hosts on the hosts' CPUs, and reads `/proc` only after the controller has exited. This corrects the measurement, and is no gain of the product.

These runs of `large` alternated on a second such VM, with new pages from its hypervisor, 2 s of warm-up and a restart 0.5 s after each of four crashes. A fourth run timed out with its batch. **They are too disturbed to establish a gain.**

| Lab | Detection, ms | Longest wait in the crash, ms | Worst rejoin or failback, ms | CPU wait for the hypervisor |
|---|---|---|---|---|
| Before | 2.3, 4.9, 8.6, 10.7 | 222, 211, 1,790, 1,753 | **6,027** | 550 s in 103 s |
| After | 4.3, 3.3, 3.7, 3.6 | 178, 113, 47, 63 | **2,409** | 142 s in 56 s |
| Before | 7.5, 3.1, 6.4, 2.1 | 76, 59, 53, 31 | Within 1 s | 80 s in 46 s |

The first two runs exceeded the pause limit during resyncs. The waits follow the hypervisor's, but they were not profiled, and the early restart with a full cache may contribute.

In the 33 ms after crash 2, the survivor's busiest shard was never idle, and 9 of its 66 samples were page faults. The enclosure's drive threads were idle for 72 to 83% of them, except one. So the backlog drains at the rate of one core.

## The aged pool

These are `--scale 0.1` on a busy 32-core VM, where the load alone waits 20 to 70 ms. **The long waits after a crash were waits for space, and had mostly begun before it.** The first suspects were wrong:
the cold map cache and the segment table do not show, since the first cycle of each run has them too and waited 36 to 101 ms.

The pool keeps [three caches free](../../docs/store-formats.md#collection-and-space) for a takeover. The ageing and each cycle's fill use that reserve up, and the next cycle began 0.5 s later. Writes then wait for the collector, which the wait metric counts as `conflict`.

| Four crashes with one shard | Dirty at each, GiB | Longest wait while the cache fills, ms | In the crash, ms |
|---|---|---|---|
| Before | 0.7, 0.5, 0.3, 0.1 | 37, 696, 789, 820 | 65, 248, 152, 114 |
| Floods of small writes paced by the partition's headroom (d4087afb, removed in 0f27d2f0) | 0.7, 0.5, 0.3, 0.2 | 37, 197, 1,444, 411 | 68, 397, 571, 324 |
| The collector's new pause, on a less busy VM | 0.7, 0.6, 0.5, 0.4 | 31, 126, 235, 287 | 36, 339, 86, 48 |
| Before, with 15 s of the load alone between cycles | 0.7 in each | 40, 57, 100, 33 | 78, 46, 34, 61 |
| The new pause, with those 15 s | 0.7 in each | 54, 36, 71, 37 | 101, 51, 125, 61 |

So only rested cycles have the target's full cache. `--rest-duration` adds the rest. The pacing probably failed because some of six reference hosts also count as floods.

At the full rate on the second VM, with `--scale 0.4 --rate 150000 --hosts 60 --rest-duration 8s`, two crashes waited 34 and 47 ms, their rejoins 23 and 19, and their failbacks 34 and 14. The load alone waited 21 and 14 ms.
Detection took 1.4 and 1.0 ms, the fence 4.5 and 5.5, and the recovery 2.6 and 3.1. The enclosure's busiest thread used over 90% of its core. The fill left only 1.7 and 1.6 GiB dirty, of 3.0.

**The collector's pause** lasted 20 s from each change of holder, a failback included, so the reserve was not restored. And it did not cover the partitions that the survivor already had. It now lasts 1 s, and for as long as the controller has single copies.

| A drain: seconds until `single_copy_bytes` is 0; longest wait in ms | Before | After |
|---|---|---|
| One shard, after 15 s of rest | 21.1; 60 | 17.0; 71 |
| One shard, just after the ageing | 20.3; **2,454** | 21.4; **1,455** |
| Three shards, just after the ageing | 30.6; 60 | 25.7; 80 |

**Without its reserve, the pool breaks the promise of 1 s** in the second row, from the 10th second of the solo period. Making destage yield to a late collector changed nothing in the third row (25.0; 83), which has no such wait, and was not kept.
By calculation it cannot end the wait: a journaled write takes 2.2 pages until it is destaged, and the spare bandwidth collects about half of that. Pacing bulk writes by the reserve, instead of by the minimum headroom, is untried.

## What stands in the way

| Target | Cause |
|---|---|
| Crash 20; 40 ms | The takeover takes 9 to 13 ms, and the busiest shard then drains the backlog on one core |
| Planned events, the cold restart, and `cached` | Not profiled |
| `aged` without a rest | The reserve, as above |
| 512 MiB at any capacity | The segment table stays resident: 108 bytes for each segment, so about 216 MiB in a full pool of 15 TiB drives. Its callers read entries without waiting, so eviction needs new interfaces. Units of twice the size would halve it, and double every open segment |
