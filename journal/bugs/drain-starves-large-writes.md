# A drain beside a restore stops writes for seconds

Found by an independent model that tested under load. It reported that large writes waited 5 to 17 s.

```sh
dyad lab benchmark --shared-cpus --scale 0.05 --cycles 1 --events drain --event-duration 3s --workload misaligned
```

**Wrong guess.** It looked like [starvation in the cache](large-write-starves-in-full-cache.md). With that fixed, a trace of each
delay's cause showed that the busiest shard's journal pool was completely full, so all its writes waited.

**Causes and fixes.**

1. That shard's destage had no more precedence than the others', and less once it had no single-copy data. A pool over half full now goes first.
2. Each commit takes a block of the segment's index, which has one for each 16 KiB. Single 4 KiB commits therefore closed
   segments that were three quarters empty. In a pool over half full, commits now wait for the next tick if the index is fuller than its segment.

Longest waits in the drain, on a busy 32-core VM:

| Build | Small | Large |
|---|---|---|
| Before | 6,701 ms | 14,428 ms |
| Overdue writes | 7,286 ms | 7,060 ms |
| Also both fixes, which were not timed separately | 216, 442 ms | 575, 714 ms |
| Also [the later fixes](no-battery-starves-large-writes.md) | 437, 567 ms | 729, 608 ms |

**Tests.** `JournalStarvation.BusiestShardDestagesFirstAfterATakeover` and `SmallCommitsShareIndexBlocksWhenSegmentsAreScarce` fail without their fix.

**Cost.** While a pool is over half full, a small commit can take 10 ms longer, and other shards' single-copy data is destaged later.
