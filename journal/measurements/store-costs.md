# The store's commands, single copies and memory

Four costs of format level 4 were above or near their targets. [The first full-size runs](level-4-at-full-size.md) found them.

## Commands per host write

The target is 0.2 for `large`, mirrored. These are deterministic counts of `map_benchmark`, per host write. Destage adds about 0.02, and the hosts' data reads are not included.

| Seconds of load | Map cache of the array | Leaves of one partition | Flushes and merges | Lookups for the hosts' reads |
|---|---|---|---|---|
| 600 | 64 MiB, as in `large` | 43 MiB | 0.065 | 0.077 |
| 2,400 | 64 MiB | 147 MiB | 0.089 | 0.283 |
| 2,400 | 1 GiB, the default | 147 MiB | 0.069 | 0.021 |

So writes cost about 0.1, and the rest depends on the cache. By calculation, the index pages of a sparse map take 8% of its leaves, mostly for filters. In the second row that is 12 MiB, in a share of 5.3 MiB, so over half
of the lookups read one. **The target holds only while those pages fit.** Nothing was changed for it. A cache of single entries was rejected by calculation: it would hold about the blocks that are dirty anyway.

**The collector's checks** were most of the commands of an aged pool. It checked 2,048 keys at a time, and read each leaf alone. It now checks 16,384, and adjacent leaves share a command. The two changes were not separated.
These are from the cost test with segments of 20 MiB, a tenth of the map cached, and uniform writes:

| | The collector's reads: before; after | All commands: before; after |
|---|---|---|
| Mirrored, 90% full | 0.42; 0.11 | 0.56; 0.23 |
| Journaled, with adoption, 50% full | 0.48; 0.11 | 0.81; 0.44 |

Checking several victims together would share more. It is not built, because a round on busy drives has about one victim.

## Bytes per host byte

The targets for `aged` are 1.5, and 3.2 for uniform writes. With `DYAD_COST_SCALE=8`, the cost test writes 0.85 under Zipf and 2.27 for uniform writes. No steady state was measured on real processes.

## Single copies

A log of each partition's journal showed that a third of destage went to journaled records while others still had a single copy. Each journal passed a quarter of its limit within seconds, and its oldest records were then as urgent.
Now it grows to just below half while any shard has single copies.

The runs are `large` at `--scale 0.15` with six cores, on a busy 32-core VM, with the journal's limit and the volumes scaled too. Its small groups leave destage about 68 MB/s, so the limit is about 20 s.
`single_copy_bytes` was 0 after 28.1 s before the change, and 20.8 s after it, in one run each. At full size the limit is 13.5 s.

At full size on an idle VM, a crash with 7.2 GiB dirty took 17.8 s in `cached`, and 17.5 s in `large` after 3 s of warm-up. Each is one run of 947b47c. The earlier figures were 20.4 s and about 28 s.

## Memory

These are MiB of the survivor at its peak, from sampled allocations. The runs are `large` at `--scale 1 --rate 60000`, with 25 s solo, on a VM so busy that the hosts' queues stayed full. Each is one run.

| Part | Before | After | Bound |
|---|---|---|---|
| The cache's descriptors and index | 175 | 175 | 92 bytes for each frame |
| The reactors' receive buffers | 56 | 56 | 8 for each reactor |
| Connections' queues and requests' buffers | 86 | 77 | The hosts' limits |
| Destage batches | 84 | 44 | Four of 2.5 for each shard. It was three for each partition |
| The journal's index | 60 | 46 | 32 bytes for each record, so 16 for each partition. It had spare capacity |
| The journal's groups in flight | 43 | 31 | 24 of 0.75 for each partition |
| Other allocations | 41 | 54 | |
| Freed memory that `malloc` keeps, and stacks | 150 | 145 | |
| **All but the map cache** | **695** | **628** | |

On an idle VM at 150,000 op/s, the survivor of 947b47c peaked at 536 MiB in `large` and 622 in `cached`, with the map cache. That has at most 64 MiB in the first, and about 120 by calculation in the second.
So it is near the target of 512 there, but the map cache was not measured. Under uniform writes that it could not carry, it peaked at 891 MiB.

**Under overload, the target is missed.** Merges and memtables peak at other times in each shard's arena, which probably explains the freed memory. Returning it would cost page faults on the reactors.
Only the segment table grows with the capacity, by 108 bytes for each segment in use. The geometry allows about 2^21 segments, which is 216 MiB more.
