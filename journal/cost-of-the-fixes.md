# Cost of the fixes after 3f144f6

`dyad lab benchmark --scale 0.14 --cycles 2 --events none,swap --event-duration 3s --data-dir DISK`, with batteries, on an otherwise idle
32-core VM. Each firmware had three alternating runs. The figures are each cycle's longest wait, in ms.

| Event | Before | After |
|---|---|---|
| No fault | 10, 16, 18, 19, 21, 31 | 10, 11, 11, 14, 26, 47 |
| Crash | 44, 52, 61, 61, 96, 110 | 48, 51, 57, 89, 108, 148 |
| Swap | 13, 25, 39, 56, 66, 66 | 38, 52, 52, 60, 63, 105 |

Each new median is within the old range, but each worst cycle is longer. The earlier build also had the two commits that only declare
new fields and mirror protocol 4.

The same scenario with `no_battery = true` gave no figures: neither firmware finished it in 150 s, and the earlier one was then in
`fill-cache`. [journal-tail-damage-looks-torn.md](journal-tail-damage-looks-torn.md) has the cost of a write without batteries.

## Throughput

The table above predates the checksum table's second copy, the digests and the drives' sync counts.
[docs/throughput.md](../docs/throughput.md#against-earlier-versions) has op/s with them. The medians of `destage/mixed` (17% lower) and of `peer/1x128`
without batteries (37% lower) are well outside the old range. That of `peer/1x128` with batteries (10% lower) is just below it. No fix was measured by itself.

At 459ba90, before those three changes, another machine gave 166,000 against 172,000 op/s for `peer/1x128`, and 97,000 against 102,000 without batteries. So most
of the loss is theirs. That machine's runs differed by up to a factor of two.

The scenario above with `--no-fill --event-duration 2s` kept every promise on a disk in three runs of each firmware, with and without batteries.
