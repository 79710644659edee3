# Snapshot barriers and the version catalog

A snapshot must survive what a write survives, wait for no destage, and cost a takeover nothing, with 65,536 of them.
[docs/store.md](../../docs/store.md#snapshots-and-clones) has the result.

## Choices

These options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Numbering versions | Each volume has a range of numbers, so its snapshots form one chain. A plain volume stores nothing | One counter for the partition: every snapshot is then a node, 512 KiB in all, outside the root. A deleted version's node stays while any of its blocks is inherited, so bounding it means rewriting keys that segment summaries repeat |
| Which versions are deleted | Derived: not listed by the assignment, not kept for an attempt, and before the volume's applied version | A second copy of the list in the partition, which could disagree with the enclosure's |
| An unpublished barrier | The owner keeps it in memory until the attempt is settled or the epoch ends. Publication checks both | A pending record before each attempt: a second transaction in every snapshot |
| The hold | No write starts | Appending but not committing: reads, drains and evictions all depend on `commit_lsn` |
| A restore | The control plane stops I/O and snapshots. The log is then empty, and the switch is idempotent in the root | A restore record in the log: every cache lookup would have to ignore the records before it |
| The mirror protocol | Stays 5. The backlog's barriers go first, as ordinary backlog records | Protocol 6. No release that lacks barriers boots at level 4, so it would guard nothing |

Ranges have one cost. A lost map page hides all versions up to its highest number, which may be another family's. So after a loss, barriers skip above every number in use.

## Wrong guesses

| Guess | What happened |
|---|---|
| A version is stored once the checkpoint has passed its barrier | Released records are freed in slices. A read just after a restore still found them, in the model test's first seed. It is now stored once the log has freed the barrier |
| Passing the budgets of writes gives a barrier a frame | Small writes and the mirror's reserve took the last ones, and a snapshot waited up to 39 ms for a checkpoint in the simulator. Both now leave some. Exempting large writes from that let them overtake small ones |
| A deletion can have a checkpoint and a sweep of its own | Frequent deletions then add to the load of saturated drives. Those of 500 ms now share one |
| The seeds' load can stay as it is | At 60 snapshots a second the cache absorbs no overwrite, and drives capped at 8 MiB/s fell behind until a pause limit failed, in 1 of 1,500 seeds. Seeds with capped drives now have about 20 commands a second at most |

## Costs

`map_benchmark --seconds 20 --snapshots 256`, with 750 writes to the partition before each snapshot, on a busy 32-core VM. The times are medians of three, and only indicative. The counts are exact.

| | 256 MiB volumes, written once: none | 256 snapshots | 1 TiB volumes: none | 256 snapshots |
|---|---|---|---|---|
| Leaves, MiB | 9.0 | 12.8 | 1.8 | 5.8 |
| Map reads for each lookup | 0 | 0 | 0 | 0.009 |
| Map write commands for each host write | 0.014 | 0.017 | 0.021 | 0.053 |
| A cached lookup, ns | 609 | 770 | 203 | 453 |
| The same, when it decoded every version of a block | 538 | 872 | 198 | 554 |

So a read that misses the cache takes up to 0.25 us more. Most of that is the larger map. Opening a partition reads the same number of pages with 256 snapshots as with none, which a unit test asserts.
The array's op/s with 256 snapshots was not measured.

## Can the checks fail?

Each rule was removed in turn. The seeds are 1 to 500 at level 4, of which 200 have snapshots.

| Mutation | Seeds that fail | Another test that fails |
|---|---|---|
| A whole page supersedes across a barrier | 98 | Not run |
| A partial page or a small discard does | 82 | Not run |
| A large discard does | 5 | Not run |
| Destage takes sectors from beyond a barrier | 113 | Not run |
| Destage passes a barrier with merges pending | 118 | The partition's model |
| The journal lists an adopted page under the old version | 32 | Not run |
| An unpublished version is not kept | 87 | Not run |
| A barrier is confirmed before its commit | 3 | Not run |
| A resync leaves barriers in the backlog | 1 | `Barrier.AJoinerKeeps*` |
| No write is held | 0, and 2 once the seeds slowed a control thread | `Barrier.KeepsTheOrder*` |
| A replay omits a barrier | 0 | `ReplayWithBarrier.EndsAt*` |
| A restore does not wait for released records | 0 | The partition's model |
| Dead versions are pruned without a merge | Not run | `PartitionVersions.RestoresAndClones*` |
| A read is not repeated when destage has left its version | 0 | None |

The last needs a lookup that outlasts a barrier's destage, a deletion and a merge into the base. Only reasoning supports it.
