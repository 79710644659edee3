# Checksums and copies of a page

Per core, 128 KiB writes and reads reached 0.73 and 0.51 times SPDK. A mirrored page was checksummed up to five times, and a read was copied twice before the kernel copied it.
Two of five changes stayed. **They do not close the gap, and timed runs could not resolve them.** Everything here ran on 32-core VMs (AMD EPYC, Zen 3), over loopback.

## Each change by itself

Runs of one build differed by 30%, so this table uses `perf` profiles of both controllers in `benchmarks/throughput.py peer/write-128k peer/read-128k`, on a busy VM.
A figure is the time in copies, checksums and the cache, divided by the time in the kernel's TCP code, which moves the same bytes in every build. Each row includes those above it.

| Change | Writes | Reads | Kept |
|---|---|---|---|
| Before | 0.93, 0.91, 0.93, 0.85 | 0.59, 0.48, 0.47, 0.62 | |
| Checksum a mirrored page once on each controller | 0.73, 0.83, 0.77, 0.66 | | Yes |
| Prefetch a read's later pages during the checksum | | 0.55, 0.58, 0.56, 0.54 | No |
| Overlap a cache store's misses with other work | 0.75, 0.72, 0.79, 0.75, and 0.52 in an earlier run | | No |
| Send large NVMe replies from their own buffers | | 0.27, 0.32 | Yes |
| Prefetch the next record's page during destage and scrubs | not measured | | No |

The names are the commits' subjects. "Remove the interleaved prefetches and non-temporal stores" removed the three others.
With only the two kept changes, beside the old build again, writes went from 0.81, 0.78, 1.05 to 0.70, 0.81, 0.76 (the checksums alone from 0.32, 0.30, 0.41 to 0.19, 0.23, 0.21),
and reads from 0.55, 0.43, 0.47 to 0.33, 0.35, 0.36. That is an estimated 5 to 10% of the busy time of each.

**One checksum.** CRC32C is linear, so the frame's checksum follows from the record's by one carry-less product, and the partner derives the record's from the verified frame's.
The bytes on the wire are the same, so mirror protocol 5 stays. A page that the owner's cache corrupts still closes the link, now as a frame with a wrong checksum.
The repeated-write guard takes the record's checksum for a write within one page. The retry identity was a wrong suspect: it reads one sector, and only around refusals.

**Gathered replies.** A reply of at least 16 KiB hands its buffer to the stream. The threshold is a guess. Splitting the PDU's encoder showed that it never wrote the padding for a host's HPDA, which therefore held old output.

**Prefetches and non-temporal stores** won in a loop by themselves, and not in the controller. The copies' share fell from 0.41 to 0.25, but the cache's rose from 0.13 to 0.25 and the checksums' from 0.21 to 0.26.

| ns for one page's copy and checksum, in a 512 MiB tmpfs file | Sequential | Random |
|---|---|---|
| Store, no prefetch | 505 | 673 |
| Store, 64 prefetches in a burst | 508 | 733 |
| Store, 16 prefetches before each quarter of the checksum | 354 | 698 |
| Store, non-temporal with a fence | 318 | 475 |
| Load, no prefetch; a burst; in quarters | 503; 524; 373 | 763; 754; 663 |

The existing whole-page prefetch of a list's next frame turned out to cover no bytes, because its descriptor had no kind. By this table a burst gains nothing, so it was removed and not repaired.

## Timed runs

These alternated on an otherwise idle VM, whose CPUs waited under 0.3 s for the hypervisor. **The second build has all five changes.** The final one was not timed.

| CPU time of both controllers, us for each operation | Before | After |
|---|---|---|
| `peer/1x128` | 5.99, 5.23, 5.71, 6.06 | 4.60, 4.51, 5.48, 5.75 |
| `peer/write-128k` | 166, 153, 147, 173 | 164, 136, 204, 176 |
| `peer/read-128k` | 102, 80, 71, 92 | 64, 67, 100, 87 |

The unchanged host program's own cost varied by 45% between these runs. An earlier series, with only the first two changes, had CPUs that waited up to 71 s.
Its one quiet pair gave 6.58 and 6.60 us, 200 and 253 us, and 112 and 113 us.

## What stands in the way

| Share of the samples, %, with idle polling | 128 KiB writes, before | 128 KiB reads, before | A survivor at 50,000 op/s, with the first four changes |
|---|---|---|---|
| Kernel TCP | 32 | 28 | 37 |
| Copies | 16 | 12 | 6 |
| Checksums and parity | 11 | 3 | 5 |
| Cache index, allocation and mirror logic | 5 | 2 | 2 |

- **Runs instead of pages** could save only a part of the last row, so they got no message of their own. The earlier estimate of 16 us counted the stalls on the frames' memory, which a run has too.
- **The kernel** takes at least as much as the other rows together. It spends 7% of all samples on zeroing new socket pages. Only a transport without copies avoids that.
- **A write still has two staging copies,** into its request and into the mirror link's output. By the kernel's copy of the same bytes, each is about 2% of the samples. Neither was removed, nor were iSCSI's and the drive client's.
- **The enclosure** spends 2 to 3% of its samples in `statx` and `lseek`. They keep it from acknowledging a write to a file that was replaced or truncated, and only drives in memory make both for each FUA write. They stay.
  Its connections are already spread over all cores. With two cores, the busier had 51 to 53% of the samples; six were not profiled.
