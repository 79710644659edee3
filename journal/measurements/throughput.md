# The cost of an operation

2027-01-08. The target is twice SPDK's mirrored op/s per core. The result is 1.3 to 1.9 times
([figures](../../docs/throughput.md)). The baseline already exceeded 1,000,000 op/s.

## What the first profile showed

At 1 x 128, `perf record -e cpu-clock` put 23% of the owner's time in CRC and `memmove`. Both take under 0.1 us on a page in
the CPU's cache, so this was memory latency. A microbenchmark on random tmpfs pages, in ns per page:

| | Read | Write | Read, huge pages | Write, huge pages |
|---|---|---|---|---|
| No prefetch | 1,000 | 922 | 820 | 763 |
| Prefetch the current page | 1,018 | 871 | 821 | 695 |
| Prefetch the next page | 768 | 745 | 534 | 577 |
| Also one line of the page after it (chosen) | 552 | 725 | 400 | 561 |
| Non-temporal stores | | 700 | | 530 |

Non-temporal stores gained too little, and would evict hot blocks.

## Changes

Each change was switched off in turn, in one binary on a 32-core machine. CPU microseconds per operation at 1 x 128:

| | Three alternating runs | Earlier, on another VM, not alternating |
|---|---|---|
| All changes | 4.86, 4.31, 4.79 | 3.67, 3.27 |
| Without the prefetch pipeline | 4.81, 4.93, 4.20 | 4.16 |
| Without the CRC instruction for short inputs | 4.30, 4.16, 4.46 | 4.06 |
| Without huge pages | 4.23, 4.79, 4.10 | 4.12 |

**No single change shows a gain beyond the noise** in the alternating runs. Together with the other changes since the baseline,
they give 11% more op/s here and 9% at the peak.

A second destage batch in flight moved `sequential/write-1m` from 768 to 889 MB/s, in one run each, but the comparison with the
baseline shows no gain. Smaller pools of free buffers were meant to meet the memory limit with 4 MiB requests. They did not:
680 MiB before, and 715 MiB after, when processes had also begun to keep freed memory.

`MADV_COLLAPSE` gives huge pages on any tmpfs mount. For 512 MiB it also cut unmapping from 77 to 0.1 ms and mapping again
from 45 to 0.9 ms. Creating the file took 1.9 to 2.9 times as long. Its effect on host waits during a swap was not isolated.

Two store-forwarding stalls, a widened load of a `bool` and a vector load of an array just stored, held 8% of the owner's
samples and 9% of the partner's. Their removal was not measured by itself, and the total did not clearly fall.

## The misses

- **1 x 128** costs 3.6 us, and the target is 2.5. In a profile at 3.3 us, `tcp_sendmsg` and `tcp_recvmsg` took 1.3 us over both
  controllers, and user code 1.8 us. SPDK keeps no checksums, index or log, and its reads need no round trip.
- **60 x 3.** The owner spends 72% of its time in `tcp_sendmsg`, 41 points of it in waking hosts. Both systems pay that.
- **One hot volume.** Its shard is saturated: 31% in `tcp_sendmsg`, 20% in CRC and copies, and 25% in the cache's bookkeeping
  and prefetches.
- **One sequential stream** passes through one core, which sends each page twice, at about 1 us per send.
- **Idle CPU.** The array's threads wake 430 times a second, at about 130 us each on this VM. Two thirds of that time is in
  the control threads, whose 25 ms heartbeats the 200 ms hang detection needs.

## Trade-offs

**Cores.** Commit 3b27c9e runs each request on its connection's core, under a lock per shard, and 38a269b removes it again.
The shard's sockets stay on its own core, so other cores' output takes one more copy. Three alternating runs on two 32-core VMs,
in thousand op/s:

| | Hand to the shard's core (kept) | Run on the connection's core |
|---|---|---|
| `handoff/other-core-128` | 239, 230, 239 | 219, 250, 261 |
| `handoff/other-core-1`, p50 in us | 74, 78, 76 | 76, 79, 75 |
| `hot-volume/4` | 341, 393, 304 | 409, 357, 285 |
| Its CPU per operation, in us | 5.8, 5.2, 6.0 | 8.9, 8.8, 10.2 |
| `peak/uniform` | 1,331, 1,233, 983 | 881, 775, 728 |
| `peak/skewed` | 1,053, 1,115, 846 | 863, 832, 628 |
| `peak/60x3` | 441, 466, 372 | 341, 321, 304 |

The guess was that a hot volume needs this design. It gained nothing: the checksum, copy and index work is still serial, now under
the lock. The peak fell by a fifth to a third.

**Large buffers.** The excess memory with 4 MiB requests is freed heap that `malloc` keeps. Mapping every buffer above 1 MiB by itself
took the peak from 757 to 450 MiB, which meets the target, and `sequential/write-4m` from 147 to 62 op/s (one run each). The speed stays.

**Release 1.1.0 against 1.0.1.** The medians of three alternating runs differ by -11 to +5%.
`destage/mixed` was lower in all three pairs, perhaps because of
the smaller destage batches or the write window of a nearly full cache.

**Release 1.2.0 against 1.1.0.** The [medians](../../docs/throughput.md#against-earlier-versions) differ by -13 to +1%, and all ranges
overlap. The CPU time at 1 x 128 looked higher: 4.6 to 4.7 us against 4.0 to 4.7. Five more alternating runs of the two images gave
4.4 (4.1-4.7) against 4.5 us (4.2-5.1), so that was noise.

**Reactor.** Medians and ranges of three alternating runs:

| | 1 x 128, thousand op/s | Depth-1 write, p50 in us | Peak, thousand op/s |
|---|---|---|---|
| io_uring, polling | 279 (250-285) | 81 (80-97) | 1,181 (1,011-1,236) |
| epoll, polling | 319 (283-322) | 76 (69-78) | 1,127 (1,025-1,167) |
| io_uring, sleeping on shared CPUs | 206 (205-207) | 162 (152-191) | 1,120 (1,085-1,147) |

Polling halves the latency. The backends are close: epoll leads on one connection, and io_uring cost 7 to 9% less on 60
connections, in one run of each shape. The main job has hundreds of connections, so `auto` remains io_uring.

## Failures and wrong guesses

- The benchmark kept failing because controllers restarted, once on an idle array. When both controllers' ticks drifted into
  phase, jitter showed the partner's heartbeat count as +0 and then +2, which counted as one late heartbeat. Nine of those
  caused a takeover. `Failover.HeartbeatJitterCausesNoTakeover` fails without the fix.
- Sequential writes at 200 MB/s looked like a stalled destage. The run had begun before the drive files were allocated.
- Prefetching a write's data on its arrival at the shard gave +7% on a hot volume and -28% at the peak, in one run each. Reads
  of 480 instead of 224 KiB changed nothing beyond the noise. Nor did delaying a mirror acknowledgement while a record is half
  received (4.25 and 4.19 us). None was kept.

## Cache-miss reads

Giving destage a third of the enclosure's cores (3fe666e) took them from 1.01 to 0.55 million op/s. Spreading the foreground
connections evenly (cc48dbc) recovered part of that. Switching the split off restores the rest, and [multiplies the p99 after a
crash](longest-wait.md#each-change-by-itself), so it stays. Omitting the size check before each drive read gave 677, 675 and 855
against 698, 678 and 703 thousand op/s, and was not kept.
