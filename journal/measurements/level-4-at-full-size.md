# Format level 4 at full size

Later measurements of level 4 compare with **9acf56e**, the first commit that served load, or with c460203, whose loaded scenario passed first. Neither ran at full size.
The first full-size runs are of f41af9e.

All runs are `dyad lab benchmark --format-level 4 --scale 1` on an idle 32-core VM with prefaulted memory, unless a row says otherwise. **Each figure is one cycle,** where
the targets ask for ten, and all but the first run of `large` had a warm-up of 3 to 20 s instead of 60. No run that ended had a host error, a lost write or a stale read.
[Later runs in memory](level-4-in-memory.md) have more cycles, and [docs/performance.md](../../docs/performance.md#format-level-4) has the last figures.

## Where the time goes

A crash with 7.2 GiB dirty. Times are in ms. The limit in memory is two transactions, about 4 ms. On the disk, it is the median longest wait of five runs of a program that
only commits 90,000 writes/s as coded groups into a written file, beside 430 MB/s of large writes and 40,000 reads/s. That was 146 ms (56 to 324) on the first VM, and 69 ms (67 to 88) on the last.

| | `large`, memory, f41af9e | `cached`, memory, f41af9e | `large`, disk, f41af9e | `large`, disk, last |
|---|---|---|---|---|
| Longest wait; limit | 39; 4 | 31; 4 | 3,133; 146 | 505; 69 |
| Half, 90% and all of the hosts | 31, 36, 39 | 24, 28, 31 | 2,646, 2,970, 3,133 | 342, 470, 505 |
| p50; p99 | 3.0; 13 | 2.6; 8.2 | 524; 2,097 | 26; 260 |
| Op/s | 150,400 | 149,700 | 86,600 | 148,600 |
| Detect, fence, recover | 3.3, 3.1, 3.3 | 5.9, 2.7, 2.7 | 3.1, 23, 27 | 8.5, 9.3, 16 |
| Hosts' retry; end of the backlog | 11; 30 | 11; 20 | 965; 231 | 41; 128 |
| Survivor's user + kernel time, % of a core, with polling | 317 + 301 | 302 + 319 | 283 + 314 | 291 + 331 |
| Enclosure's | 127 + 339 | 131 + 347 | 151 + 384 | 203 + 442 |
| Disk | | | not recorded | 93% busy, 32,600 writes/s, 668 MB/s |
| Bytes per host byte: journal, destage, map | 1.35, 1.82, 0.09 | 1.36, 1.86, 0.05 | 1.43, 1.5, 0.08 | 1.25, 0.38, 0.04 |

In memory, the takeover itself takes 10 ms. The rest is the hosts' reconnection and the backlog. The tail from 90% to the last host is 3 ms. On the disk, everyone waits for the disk.

A profile of one reactor at `--scale 0.2 --cores 1 --no-battery`, on a busy VM, has 49% in the kernel (sockets and wake-ups), 7.7% in a bundled library (presumably ISA-L), 7.5% in copies and 4.7% in AES.
No function of the controller has over 1.1%. `_int_malloc` has 0.3%, so coroutine frames were a wrong guess.

## Changes

| Change | Measured with | Before | After |
|---|---|---|---|
| A reserve of three caches, and journal pressure that follows the headroom | `aged`, `--scale 0.05`, busy VM: crash; drain | 2,820; 46,457 (94c1490) | 21; 13,992 |
| Up to 16 ms of gathering while destage is starved | The same: drain; the journal's bytes per host byte | 13,992; 2.31 | 64; 1.61 |
| Destage pauses for 50 ms in a takeover | `cached`: four crashes in one run each | 41, 36, 46, 26 | 27, 32, 28, 32 |
| [One sync for each commit](../decisions/enclosure-commit-path.md), and 1,024 records in flight for a volume | `large`, disk, no battery: op/s with no fault, over 20 and 10 s | 103,300 | 144,100 |
| Destage pauses while a journal is late; 24 groups and 3,072 records in flight | `large`, disk: crash; op/s. The solo periods were 8 and 2.5 s | 5,433; 111,200 | 505; 148,600 |
| The cache is populated on three CPUs instead of one | `large`: cold restart | 1,620 | 663 |

The rows with two changes were not separated. The first row also includes f41af9e's changes to the collector, and the last two rows include a new scheduler. A cold restart of `cached` still took
1,533 ms afterwards, so the last row's gain is not established.

**The aged pool.** The reserve was one cache, and S9 admits writes against the free space less the dirty records. So a full cache left no headroom. After a takeover, the journal and its
records need about 550 MB/s of new space. At a victim's utilization of a half, collecting that costs 660 MB/s of writes, and the journal takes 500 of the 1,200 that the drives have. Destage
starved, so the journal never shrank. `collection_pause` was not the cause. The reserve costs a real array 13 GB of its usable capacity. It also makes the lab's aged pool larger, and the collector keeps that part free.

A first version let the reserve take 85% of the space beyond a fill of 80%, without counting the partition's own reserves. A small partition of the cost test, still sized for one cache, then wrote 3.5 bytes per byte under Zipf.

**The disk** writes new space at about 780 MB/s, and the journal needs 470. The enclosure's priority for the journal did not suffice: destage took 46% of the bytes while hosts fell behind.
The signal is shared by a controller's shards, because the busiest partition falls behind first.

## The disk without batteries

**These runs did not establish the cause, and no change was kept.** [Later ones](../decisions/level-4-on-a-disk.md) did. The runs are `large` with `--no-battery --no-fill`, on b07de53 or just after it, with experimental switches.
Each has 6 s of warm-up and 8 s with no fault. All but the first skip the final read-back, and the first lasted 10 s. The disk is virtio, with ext4 and the mount option `discard`.
The last column is the time that the VM's CPUs waited for the hypervisor, over the whole run and its start. On VM 2 it covers two consecutive rows, and on VM 1 also a run that was stopped.

| VM | Variant | Longest wait; p50, ms | Op/s | Disk: MB/s; writes/s; flushes/s | CPU wait, s |
|---|---|---|---|---|---|
| 1 | Unchanged | 1,070; 31 | 148,600 | 618; 26,500; 1,300 | 80 |
| 2 | Unchanged | 3,012; 713 | 130,600 | 545; 24,000; 1,160 | 83 |
| 2 | No sync for a partition's writes, which is not durable | 1,459; 19 | 143,100 | 556; 16,400; 51 | 83 |
| 2 | `fallocate` of 64 MiB at its first write, on the reactor* | 2,575; 705 | 134,300 | 567; 23,900; 1,290 | 104 |
| 2 | No `sync_count`* | 1,273; 24 | 149,900 | 604; 23,500; 1,330 | 104 |
| 2 | Only the journal takes freed units first* | 1,554; 99 | 145,800 | 607; 25,300; 1,260 | 63 |
| 2 | 16 ms of gathering, and 32 KiB for each command* | 153; 13 | 150,100 | 672; 32,000; 1,730 | 63 |
| 2 | Syncs begin at multiples of 8 ms* | 56; 14 | 150,000 | 628; 29,300; 580 | 5 |
| 2 | Unchanged | 1,797; 40 | 148,900 | 623; 34,800; 1,610 | 5 |
| 3 | The same alignment, only while over 12 files are syncing | 643; 19 | 148,800 | 605; 24,300; 850 | 9 |
| 3 | Unchanged | 292; 19 | 149,900 | 636; 33,300; 1,500 | 7 |
| 3 | That alignment again | 290; 16 | 149,900 | 610; 25,100; 880 | 11 |
| 3 | Unchanged | 291; 21 | 150,000 | 630; 30,200; 1,500 | 21 |

\* With deallocation off.

One cycle with a swap on VM 3 waited 863, 570 and 713 ms in the crash, the swap and the failback. With the conditional alignment it waited 315, 472 and 315 ms.

- **Bytes.** Each host byte became 1.26 to 1.35 for the journal, 0.24 to 0.31 for destage and 0.01 for the map. So the load needs about 600 MB/s, of the 780 that the disk had for new space.
  Every run that got under 600 MB/s fell behind, even the one without syncs. Little headroom on a disk whose rate varies is the likeliest cause, but no run measured the disk's own rate beside the load.
- **Commands.** Traces of `block_rq_issue` show that about half of the unchanged runs' writes are not data. One has 16,100 fragments/s, 8,500 metadata writes/s, and 7,700 writes/s of one page, which vanish without `sync_count`.
- **Wrong guesses.** Deallocation: the disk had no discard in any run without a fault. Preallocation: as many metadata writes remained for each fragment. Reuse by the journal: these runs may be too short
  to free many units, and it showed no gain. The syncs alone: without any, hosts still waited 1.5 s.
- **Aligned syncs** save 40 to 65% of the flushes, and about half of the metadata writes if conditional. They shortened the longest wait in two of four pairs, and can add 8 ms to a write, so they were not kept.
- **Larger groups** cut the commands for each host write from 0.15 to 0.11, in one run. They and the alignment are the options to repeat, with ten cycles each: the unchanged code alone ranges from 291 to 3,012 ms.
- **With batteries,** nothing was measured. In two runs, one of them without syncs, `fill-cache` had not ended after 49 and 55 s.

## What stands in the way

| Target | Measured | Cause |
|---|---|---|
| On a disk, 1 s in planned events | With batteries: swap 1,477 ms, its failback 1,678, the rejoin after a cold restart 1,288 | The cache was 99% full. The disk leaves 200 to 300 MB/s to destage, which is about what the load dirties. Not profiled |
| The same without batteries | A cycle with a hang 1,068 ms, and one with a swap 3,716. The run was stopped before its report. On a VM whose CPUs waited 27 s for the hypervisor: no fault 4,631, crash 4,487, swap 5,443, failback 2,208, at 101,000 op/s | The disk was 99% busy with 31,000 writes/s, but only 554 MB/s. On a quieter VM, one cycle with a swap kept the promises. [No option](#the-disk-without-batteries) has removed the long waits |
| Crash 20; 40 ms. Planned 15; 30 ms | 27 to 61; 5 to 63 | The hosts' retry takes 10 to 19 ms, and the backlog the rest |
| Hang 140; 160 ms | 214 to 789 | Detection takes 96 to 110 ms. In the two slower runs, a host retried only after 970 ms. Not diagnosed |
| Cold restart 0.4; 0.8 s | 0.66 to 1.6 s | In the fastest run, volumes recovered 230 ms after the process started, and the last host retried 227 ms later. With a full cache, the drives' cap allows about 255,000 op/s (calculated), so a backlog lasts longer than the outage. With a rejoin 1 s after the restart, that once gave it a wait of 1,773 ms |
| 150,000 uniform writes/s solo | Not run | By calculation the journal and destage need 1,570 MB/s of 1,200. It needs [adoption](../decisions/adoption.md), which came later |
| 512 MiB beyond the caches | 450 to 510 MiB in `large`; 520 to 712 with the map cache in the others | [Broken down later](store-costs.md#memory) |
| `single_copy_bytes` 0 in 20 s | 20.4 s in a drain of `cached`, and about 28 s in `large` | Destage gets 690 MB/s of the cap, less parity, and also took the journal's oldest records. [Changed later](store-costs.md#single-copies) |

Mirrored and with no fault, `large` had 0.05 commands per host write over its first minute, and 150,000 op/s on the disk with a p99 of 1 to 3 ms, for 20 s. The cache absorbed much of both, so they are not steady states.
`aged` wrote 0.9 and 1.7 bytes per host byte in its first second, all for collection and the map. The cost test's steady state is 0.68 under Zipf and 1.99 for uniform writes (`DYAD_COST_SCALE=8`).
`saturate-cache` left only 3.8 to 4.5 GiB dirty in `aged` at this size. At `--scale 0.05` and 0.1 it filled the cache.

Not run: upgrades and rollbacks, `cached` and `aged` on a disk, a drain on a disk, and a cold restart after a long solo period.
