# Format level 4 on a disk

The reference load waited 0.3 to 5 s on a disk, and [no earlier option](../measurements/level-4-at-full-size.md#the-disk-without-batteries) had shown why. There are two causes.
The array made twice the commands that it needed, which is fixed. And this disk sustains only 300 MB/s of **new space**, which `large` exceeds. That is not fixed.

All figures are from 32-core VMs with one virtio disk, and ext4 without a journal and with `discard`. The lab runs are `large` at `--scale 1`. **Each is a single run,** with 1 to 30 s of warm-up and
no final read-back. The hypervisor took up to 670 s of CPU time in a run, so a row gives that time if it exceeds 5 s. No run of the designs below that reached its report had a host error, a lost write or a stale read.

## The disk

fio with O_DIRECT, on a VM with other users:

| Overwrites at depth 64 | 4 KiB | 16 KiB | 32 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|---|
| MB/s | 224 | 604 | 802 | 1,272 | 1,440 |

That fits one server with **16 us for each command, and 0.6 us for each KiB**. The array's 33,000 writes/s and 620 MB/s were therefore 90% of the disk, before its flushes.

| Sequential writes of 256 KiB, with a sync after 32 | MB/s |
|---|---|
| 20 to 22 GiB of new space, three runs | 570 to 1,030 for the first 12 to 17 GB, and then **about 300** until the end |
| 2 GiB, overwritten 11 times, two runs | 1,030 to 1,760, with no such fall |
| 22 GiB, overwritten after 70 s of rest | 1,030 to 1,390, with no such fall |

On the VMs of the lab runs, the fall came after 5 to 15 GB. It ends when the files are deleted. The cause is outside the VM, and unknown. The limit program overwrites one file, so it never meets it.

## Where the time goes

A crash, 2.5 s solo and a swap, on a new array and a quiet VM, before the fall. Times are in ms. The limit program's longest waits on that VM were 59, 124 and 747 ms.

| | Batteries, full cache: crash | Swap | No batteries, `--no-fill`: crash | Swap |
|---|---|---|---|---|
| Longest wait; limit | 1,010; 124 | 2,530; 124 | 242; 124 | 180; 124 |
| Half, 90% and all of the hosts | 297, 525, 1,010 | 923, 2,200, 2,530 | 197, 217, 242 | 130, 139, 180 |
| p50; p99 | 40; 537 | 35; 2,131 | 19; 132 | 22; 77 |
| Detect, fence, recover, backlog | 1, 28, 8, 126 | | 9, 6, 62, 144 | |
| Survivor's user + kernel time, % of a core, with polling | 337 + 283 | 318 + 301 | 290 + 329 | 286 + 330 |
| Enclosure's | 203 + 400 | 147 + 331 | 183 + 435 | 177 + 426 |
| Disk: busy; writes/s; MB/s; of which new space | 99%; 23,700; 1,102; 1,079 | 90%; 22,400; 735; 703 | 91%; 26,300; 613; 584 | 88%; 25,100; 576; 540 |
| Bytes per host byte: journal, destage | 1.33, 1.62 | 0.84, 0.97 | 1.48, 0.12 | 1.40, 0.07 |

Hosts wait for the disk. The run with batteries is the worst of four, and its tail is long: most requests took 35 ms while some hosts were 2 s behind. **That tail is not diagnosed:** three traces of it ran on a VM whose CPUs waited 440 s or more.
The cache is 99% full in it, because the fill leaves 240 MB, the load dirties about 190 MB/s, and destage shares the disk with the journal. These runs also had the last option of the next table.

## Options

Longest waits are in ms.

| Change | Measured with | Before | After | Kept |
|---|---|---|---|---|
| Syncs in rounds (`SyncPacer`) | Batteries: the crash's p50; writes/s; the failback | 224; 32,000; 1,222 | 47; 24,000; 37 | Yes |
| | No batteries, no fault: longest wait; flushes/s. CPU waits of 39 and 14 s | 2,646; 1,400 | 176; 950 | |
| That and the last option | No batteries: crash; swap; failback | 517; 2,090; 1,534 | 242; 180; 494 | |
| An admission window of 80 ms and 256 KiB for each volume, instead of 20 ms and 32 KiB | No batteries, the first 2 s. CPU waits of 50 and 40 s | 3,159 | 105 | [The scheduler](scheduler.md) now has 60 ms for each shard |
| One partial group in flight instead of two, and 16 KiB for each command | No batteries: commands; journal bytes, for each host write | 0.11 to 0.14; 1.37 | 0.12; 1.33 | No |
| Also fragments of 128 KiB | The same | | 0.09 to 0.10; 1.34 | No |
| 4 MiB of background writes in flight, instead of 1 | Batteries, a 2 GB cache: the disk's MB/s in the first 2 s solo. CPU waits of 16 and 74 s | 1,033 | 1,347 | No |
| Destage pauses once a small write has waited 50 ms for admission | Batteries: the swap, in two runs each | 1,287; 764 | 2,530; 95 | No |

- **Rounds.** A sync of a sparse file writes the label's page, an extent block and an inode, and flushes. Unpaced syncs use all the capacity that is left, and destage, whose window is fixed, then gets none of it.
  Rounds add up to 16 ms to a commit while over 12 files are busy. A host that writes alone waits for no round.
- **One partial group** (67bb7327, removed in a9299201) adds a commit to a write's latency. `LoadProperty` then waited 107 ms against its limit of 100, and `WriteStarvation` 1,029 against 1,000.
  By the disk's costs, the best width saves only 2% of a group of 60 records, so the width does not adapt.
- **Freed units that stay allocated for a minute,** instead of 2 s, were in the later runs, and were not kept. With 2 s, the disk's discards came with the replacement of a cache or an array, so there was nothing to gain.
  Longer runs may differ. Fragments of 256 KiB exceed the scan's largest read.
- **More background writes** only reach the fall sooner.
- **The pause of destage** answers a real inversion: after the fall, hosts once got 45,000 op/s for 20 s while destage freed 2 GB of a cache that had room. That was with the older admission window. No run showed a gain.

## Destage against the journal

A write limit of 100 MB/s on the lab's control group reproduces the inversion in 12 s: `--scale 0.1 --events crash --solo-duration 12s`, with the limit applied at the crash. The journal needs half of it.
Each row is one run on a busy VM. That limit releases writes in bursts of 100 ms, which is harsher than a disk.

| Destage | Op/s of 15,000 | Longest wait, ms | Destage's bytes per host byte |
|---|---|---|---|
| Pauses for 1.7 s of each 2 s while a journal has 1,024 pending records | 2,645 | 10,484 | 12.0 |
| The same while a small write has waited 40 ms | 13,314 | 2,561 | 1.2 |
| Then takes 10% of the drives' work, instead of a turn | 11,740 | 3,671 | 1.6 |
| That for 250 ms after each such wait (kept) | 14,767 | 508 | 0.8 |
| The same, in a drain | 14,987 | 519 | 0.6 |

The first rule could never apply, because admission's window keeps the queue in the scheduler and not in the journal. The enclosure's write cap hid that: it gives the journal 80%, and a disk gives it nothing.
The third row was a wrong guess by itself. The wait drops below 40 ms whenever a burst completes, and each gap lets every partition submit a whole window. The second and third rows' code was not committed.

The simulator now has such a disk. In 18 seeds of `SharedDiskProperty`, the old rule failed 4, and waited up to 1,949 ms in those that ended. The new one waits at most 311 ms, but its median rose from 158 to 211.
That is destage's own window, which aims at 100 ms. `LoadProperty` and `OverloadProperty` did not change in 30 seeds.

## Wrong guesses

- **ext4's journal.** This file system has none.
- **A collapse into small groups,** with 0.56 commands per host write. The harness had left caches in `/dev/shm`, so later controllers mapped theirs on the disk.
- **The hypervisor's dirty pages** as the cause of the fall. Overwrites after 70 s of rest would then have been slow too.
- **`fill-cache` with batteries** ends in 6 s on a quiet VM, and took 32 s on one whose CPUs waited 670 s. Without batteries it never ended, since destage adopts the fill's journal, and throttled drives do not slow that.
  The benchmark now uses `saturate-cache` there, which leaves the cache well below full.

## What stands in the way

| Load | New space, MB/s | Result |
|---|---|---|
| Mirrored, with batteries | 210, by calculation | It fits |
| Solo with a full cache, at 150,000 op/s | 700 to 1,080 | One event on a new array mostly ends before the fall. A second does not, and waited 2 to 25 s. A drain returns once no data has a single copy, and had not after 35 s |
| No batteries, 150,000 op/s | 470 to 580, until the journals reach about 7 GB | The fall comes after 15 to 25 s, and waits reach 5 to 11 s |
| No batteries, 75,000 op/s | 290 | Waits of 6 to 11 s after 27 s |
| No batteries, 50,000 op/s | 210 to 500 | 9 s, on a VM whose CPUs waited 227 s |
| No batteries, 40,000 op/s | 130 to 410 | Every promise held for 33 s, through all five events. [Five cycles](#two-runs-at-40000-ops-on-an-idle-vm) failed on a VM whose CPUs waited 232 s, where the limit program waited 549 and 512 ms |

The journal's bytes rise to 1.8 for each host byte at 40,000 op/s, since groups are small. Longer gathering while the disk is fast would save new space, and cost latency.

Drives that are already written should not have the fall, but **that is not shown.** A file system on a loop device over a written file carried only 150 to 600 MB/s with a short queue at the disk, on a VM whose CPUs waited 130 to 440 s.
Writing free units ahead of need would use the disk's idle time for that. It is not built: it needs about three caches of real space, and gains nothing on a disk that is not thin.

## Slow drives

KI-75 was thought to come from groups of one record. Two hosts with eight writes of 1 MiB each, beside small writes, reproduce its waits on drives in memory that are capped at 16 MB/s, even before a fault.
One host reset its paths 158 times in 40 s, and the drives wrote 2.9 bytes for each byte that hosts completed, or 48 at 8 MB/s. Level 3 also waited 40 s. One such write takes the drives 80 ms, so four that have started exceed
the hosts' timeout of 250 ms, and each retry is journaled again. That cause is inferred, and is KI-42's. It needs a limit on the started large writes of both controllers together, which is not built.

## Two runs at 40,000 op/s on an idle VM

These are of 0da96273, with `large` and its warm-up of 60 s, and 68 GB free in the file system. The limit program did not run beside them. Neither had a host error, a lost write or a stale read.

| | No batteries, `--no-fill`, two cycles | Batteries, a full cache, one cycle |
|---|---|---|
| Verdict | Every promise held | Four events passed. The last, a drain, waited 12.7 s |
| No fault: p50; p99, ms | 7.6; 25 | 0.17; 0.35, with a cache that was not yet full |
| Crash: half, 90% and all of the hosts, median ms | 73, 80, 84 | 74, 82, 86 |
| Detect, fence, recover, backlog, ms | 6.6, 8.9, 30, 27 | 1.1, 19, 7.9, 45 |
| The disk in a crash: busy; new space, MB/s | 88%; 123 | 99%; 1,016 |

In the drain, the disk wrote 322 MB/s of new space, and the file system filled. The two causes are not separated. Destage then wrote 3.9 bytes for each host byte and the journal 1.5, while hosts
completed 29,300 op/s. The journal needed only about 150 MB/s, so destage took a slow disk from the hosts. It [now yields](#destage-against-the-journal).

Five cycles without batteries had failed earlier, on a VM whose CPUs waited 232 s. Their median and worst waits were 106 and 305 ms in a crash, 61 and 89 in a swap, 178 and 1,609 in a drain, 230 and 287 in a hang, and 654 and 964 with both killed.

Both runs lowered or removed the scenario's `renew_array_below`. With its default, the first renewed its array after each warm-up, and reached no event in three attempts (KI-99).
