# Cost of the fixes after 3f144f6

`dyad lab benchmark --cycles 1 --event-duration 2s --events none,crash,swap,hang,drain`, with batteries, on an idle 32-core VM with prefaulted memory.
Each commit had three alternating runs with its own lab, and all kept every promise. The figures are each cycle's longest wait, in ms.
"After" lacks two later fixes, whose cost is unmeasured: [the comparison of caches](../bugs/replayed-cache-looks-old.md), and the verification of a cached record after its copy.

| Event | In memory (`--scale 1`), 3f144f6 | After | On ext4 (`--scale 0.14 --data-dir DISK`), 3f144f6 | After |
|---|---|---|---|---|
| No fault | 6, 7, 10 | 7, 7, 12 | 8, 9, 21 | 6, 9, 17 |
| Crash | 15, 17, 19, 21, 24, 28 | 16, 22, 23, 25, 29, 33 | 26, 32, 41, 45, 248, 268 | 236, 240, 402, 448, 510, 877 |
| Swap | 5, 7, 10 | 10, 12, 13 | 24, 24, 27 | 112, 118, 175 |
| Drain | 9, 9, 10 | 11, 13, 30 | 54, 65, 91 | 250, 445, 835 |
| Hang | 169, 186, 214 | 174, 183, 208 | 174, 182, 236 | 220, 354, 532 |
| Worst rejoin | 16 | 23 | 44 | 140 |
| Worst failback | 15 | 30 | 42 | 48 |

In memory, the median swap and drain are 4 to 5 ms longer, and outside the old range. The other medians are within it.

**On a disk, the fixes are a regression.** The median crash takes 10 times as long, a drain 7 times, a swap 5 times and a hang twice. The worst drain is close to
its limit of 1 s. A fourth run, on another such VM, agrees: 135 and 456 ms in the crashes, 82 ms in the swap, 316 ms in the drain and 299 ms in the hang.

The cause was not profiled. An earlier comparison, before the checksum table's second copy, the digests and the drives' sync counts, had crashes of 48 to 148 ms
against 44 to 110 ms, and swaps of 38 to 105 ms against 13 to 66 ms. It used `--cycles 2 --events none,swap --event-duration 3s` and another VM.
So the cost probably comes from those changes or later ones.

The benchmark of 3f144f6 has no `--no-battery`, so [the figures without batteries](../../docs/performance.md#format-level-3) have no counterpart.
[journal-tail-damage-looks-torn.md](../bugs/journal-tail-damage-looks-torn.md) has the cost of a write without batteries.

## Throughput

[docs/throughput.md](../../docs/throughput.md#against-earlier-versions) has op/s with the checksum table's second copy, the digests and the drives' sync counts. The medians of `destage/mixed` (17% lower) and of `peer/1x128`
without batteries (37% lower) are well outside the old range. That of `peer/1x128` with batteries (10% lower) is just below it. No fix was measured by itself.

At 459ba90, before those three changes, another machine gave 166,000 against 172,000 op/s for `peer/1x128`, and 97,000 against 102,000 without batteries. So most
of the loss is theirs. That machine's runs differed by up to a factor of two.

The earlier comparison's scenario with `--no-fill --event-duration 2s` kept every promise on a disk in three runs of each firmware, with and without batteries.
