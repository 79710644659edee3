# Destage, collection and space in a partition

A partition's volumes share one log. Destage must fill stripes from all of them, although any one can stall. The collector must keep a pool at 90% of its usable
capacity writable, with the same code for segments of 48 KiB and of 40 MiB.

## Costs

`DYAD_COST_SCALE=8 build/test/partition_store_test --gtest_filter='PartitionCost.*'` counts commands in simulated time, on drives with 20 to 500 us of latency and no
bandwidth limit. It has 12 volumes with 120,360 pages in all, which is 90% of the usable capacity, in segments of 10 + 2 units of 256 KiB. The cache has 28% of that size, and the map's cache about a tenth
of the map. The load is 11,250 writes/s of 4 KiB, after three overwrites of the whole size. Figures are per host write, with parity and without a journal, from one seed.

| Cause | Uniform: pages written; read | Commands | Zipf 0.99: pages written; read | Commands |
|---|---|---|---|---|
| Destage | 1.03; 0 | 0.033 | 0.27; 0 | 0.009 |
| Collection | 0.74; 1.74 | 0.397 | 0.20; 0.42 | 0.080 |
| Map | 0.14; 0.06 | 0.091 | 0.04; 0.02 | 0.024 |
| Roots and table | 0.01; 0 | 0.006 | 0.00; 0 | 0.002 |
| **All** | **1.92; 1.81** | **0.527** | **0.51; 0.44** | **0.115** |

No write waited. The targets are 3.2 and 1.5 pages written. The model is favorable in one way: the cache's share of the capacity is large, and half of it is free for dead pages.
Nearly all of collection's commands are reads. A victim needs about 13 for its data and summary, and the rest are the map's leaves for the liveness checks. Checking several victims' keys together would share those, and is not built.

## Choices

**Partial pages are merged beside the batches.** The first plan read the rest of a page inside its batch. But the map takes batches in order, so one page on three failed drives would
stop every volume. Now the page joins a later batch, and only its volume's applied LSN waits. That is correct because a sector which the log does not cover is changed by no batch in flight.

**Pages stay in LSN order.** Sorting a batch by key would need two passes over the log. A large write already has consecutive LSNs, and a volume continues until the batch is full. This was not measured.

**Checkpoints scale with the cache.** One begins after 1/256 of the cache's records. So a cache of 64 KiB checkpoints after each batch, and one of 8 GB after 32 MiB or 500 ms. Other fractions were not measured.

**Freed space is admitted gradually,** over 1.5 times the duration of the round that freed it. With the model above and a writer that never pauses:

| | Longest wait | Writes/s |
|---|---|---|
| At once | 87 ms | 84,400 |
| Gradually | 41 ms | 78,400 |

**A short pool does not make destage urgent by itself.** That would give up the overwrites that the cache absorbs, just when the collector is behind. Destage is urgent only if the dirty pages
exceed half of the dead ones, or a round has freed nothing.

## What failed

The seeded test and the directed ones found three faults, all in the policy.

- **A deadlock in 8 of the first 32 seeds.** With tiny segments, 11 leaves of the map came to occupy 40 to 68 segments. A round released its victims only at its end, and each relocation wrote
  more. The check that a segment of the map is empty took the map's locks, which a flush held while it waited for space. Now a relocated segment is released at once, `may_have_pages` takes
  no lock, checkpoints pause while the collector's reserve is gone, and a second task frees empty segments of the map.
- **A livelock in 1 of 300 seeds.** Each relocation left a new, nearly empty segment of the map, which was the next round's best victim. The rounds counted those as freed space, which the pacing then
  withheld from writes forever. Now at most a quarter of a round's victims are relocated, and only data segments count.
- **A wrong out-of-space status** right after a deletion, before its checkpoint. A partition is now full only while its destage is idle.

## On real processes

`dyad lab benchmark --scale 0.05 --format-level 4 --profile aged --cores 2 --cycles 1 --events crash` lost nothing, and missed its pause limit. A trace of the space plan showed two causes.
Regions moved among the partitions, so the pool often had one free. The collector then relied on a grant, and kept no room for the cache until the drives were busy. And a round took a second
on the capped drives, so space came in bursts. Now a partition collects for the cache's share for 30 s after the pool was last empty, and a round takes no victim after 200 ms.
These are single runs with one seed on a busy 32-core VM, with both changes together:

| Longest wait | Filling the cache | Crash | Rejoin | Failback | Retried writes and reads |
|---|---|---|---|---|---|
| Before | 551 ms | 1,684 ms | 493 ms | 2,107 ms | 20,570 |
| After | 29 ms | 1,984 ms | 871 ms | 1,143 ms | 2,119 |

The failback still misses its limit of 1 s. Before the changes, the crash wrote 4.9 bytes per host byte: 1.8 for the journal, 1.3 for destage and 1.3 for collection. The remaining cause is not established.

## Mutations

| Mutation | Failing seeds of 48 | Directed test |
|---|---|---|
| Markers before the root | 40 | Fails |
| A merge does not hold back the checkpoint | 48 | Fails |
| A merge ends without copying the cached sectors again | 7 | Passes |
| Victims are released without a flush | 45 | Fails |
| A merge ignores a later discard | 0 | Fails; added for this |
| A read has no `SegmentPin` | 0 | Fails; added for this |
| A read never ends as `raced` | 0 | Fails |
| The collector drops a lost page | 0 | Fails |
| No admission | 0 | Fails |
| No second task for the map's empty segments | 0 | Passes: no test needs it |
