# The enclosure's commit path at format level 4

`enclosure_benchmark` produced the figures, on 32-core VMs with one virtio disk (256 requests, mq-deadline) and ext4 without a journal.

## Problem

The enclosure did not carry level 4's traffic on a disk. Counted with `perf stat`, a group of 8 fragments took 112 system calls, 16 syncs and 65 block
requests. Each fragment had its data, a read and a write of `sync_count`, an extent block, two inodes, `write-counts`, and two flushes in series. Each marker also
rewrote the label of every changed drive.

Under the full load, stack samples showed about 33 io_uring threads at a time in `blk_mq_get_tag`. Once the block queue is full, each further command gets a thread,
and every step of a sync waits behind all of them.

## Options

An idle VM, three runs of 3 s. The load is 700 groups/s of 12 x 56 KiB, 100 stripes/s and 40,000 reads/s, into holes. That is at the disk's limit for new
space, so the waits are mostly backlog, and vary widely. All rows but the first have one sync for each commit. From the third on, they have 128 reads, 2 MiB of
foreground writes and 1.5 MiB of background commands in flight.

| Variant | Group's p50, ms | Read's p50, ms | Enclosure's cores |
|---|---|---|---|
| Before | 96, 144, 223 | 5, 8, 30 | 5.0 |
| One sync, no limits | 161, 69, 187 | 67, 7, 379 | 5.0 |
| With limits | 289, 147, 506 | 3, 4, 91 | 3.9 |
| Only 64 reads | 136, 67, 292 | 397, 374, 620 | 3.3 |
| No read of `sync_count` | 37, 46, 395 | 2, 2, 75 | 3.8 |
| No `sync_count` | 66, 21, 438 | 3, 2, 112 | 3.7 |
| All space preallocated | 22, 38, 215 | 2, 2, 257 | 2.8 |
| Syncs aligned to 4 ms | 73, 380, 361 | 2, 36, 12 | 3.5 |
| One `syncfs`, no `sync_count` | 10, 132, 388 | 2, 7, 138 | 3.1 |
| One flush for all files, which is not durable | 7, 14, 355 | 1, 2, 62 | 3.0 |

- **Chosen:** one sync, `sync_count` through the page cache, and limits of 176 reads, 64 writes of any size, and 1 MiB in the background.
  With 128 reads and 96 writes, a saturated disk gave the reads half of their rate.
- **`write-counts` is not synced.** With one sync, a power loss during a commit leaves exactly the files that an old copy would, so exact detection across
  a power loss needs two. A partition's checksums and parity cover two old drives anyway. Volumes of level 3 keep both syncs.
- **One flush for all files** would be right only for overwrites, and only without shared extents. A write into a hole needs its own file's metadata.
- **`syncfs`** also waits for every other dirty file of the file system.
- **Preallocation** is not built. It must not run for each unit, since `fallocate` locks the file and can wait for its I/O. Large chunks cost gigabytes
  in a small array, and a deallocation would have to find them, since `SEEK_DATA` skips them.
- **Batching the syncs on tmpfs** was not built. They are a tenth of the enclosure's time there, and one iteration rarely has two writes for one drive.
- **Cores.** With both kinds of connections on all cores, the waits on tmpfs were the same, for 10% more CPU time.
- **Wrong guess:** that the syncs explained the whole gap to a program that overwrites one file. Writing new space is slower on this disk: 780 MB/s
  instead of 1,200 at 64 KiB.

## Result

| For a group of 8 fragments, at 500 groups/s | Before | After |
|---|---|---|
| Syncs | 16 | 8, concurrent |
| Block requests | 65 | 40 |
| Disk reads | 8 | 0 |
| System calls | 112 | 102 |
| Context switches | 85 | 55 |

A marker now writes three labels, and not those of all changed drives. With the load above, on a busy VM whose disk others also used, a group's p50 fell from
513 and 1,028 ms to 61 and 165 ms, while a read's rose from 51 and 203 ms to 337 and 362 ms. That disk was saturated in every run.

`journal_limit` with the same rates has a p50 of 1.6 ms on the idle VM, and 10 to 27 ms on the busy one, but it overwrites one file. What remains is the cost of holes:
each write goes to an io_uring thread, and each sync writes an extent block, an inode and the label page before its flush.

A root write also added three copies every 100 ms while all its copies were late, which fed a backlog. It now waits 1 s for the first copy.

The journal stream also [gathers behind two groups in flight](../../docs/store-formats.md#the-journal-stream), because the disk's limit is partly in commands.
