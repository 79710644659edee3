# Space by version, and one rule for a full pool

## Counters

Destage inserts without reading, so nothing knows at a write what it replaces. The figures must also survive a takeover, with 65,536 versions.

| Option | Why not |
|---|---|
| A count for each pair of birth and death versions, as ZFS's dead lists | Exact for any deletion, but 32,768 pairs for a volume with 256 snapshots |
| A periodic scan of the map | The map of 200 TiB has 1 TB |
| All counters in the root | 1 MiB or more in each of up to 100 roots a second |
| Counters as records of the LSM tree itself | A merge changes counters, but can only write to older runs |
| **Two counters for each version, with recent changes in the root and the rest in a separate tree** | |

A counter is a sum over the published leaves, so one place subtracts retired leaves and adds new ones. The second counter, of entries that hide an ancestor's block, gives each version's
exact size, and charges a block to the newest snapshot that reads it. The tree reuses the map's pages, so relocation and the collector needed no new case. Beside 65,536 versions, 100 flushes wrote under 300 pages,
with room for only 11 changes in the root.

Hourly snapshots would leave a counter for every deleted version whose blocks are inherited. So a compaction moves counts among versions with the same readers, which stay the same for good.
The first version did that on a timer. That was wrong once the catalog reused the numbers of dead versions, so it now ends each merge into the base.

Late merges overcount by up to an eighth, and expiry is irreversible. So "under 5% free" subtracts the unmerged runs.

## The segment table's memory

No format change is needed. Units now grow at 2^18 for each drive, instead of 2^20, which gives 54 MiB instead of 216 up to drives of 8 TiB. A pointer's offset ends at 32 MiB, so a usable 200 TiB takes 89 MiB, by arithmetic.
Beyond that, the pages of entries could be evicted without a new format, since the counts have pages of their own. That was not built.

## A full pool

"Full" had four pieces of state, and a timer of 2 s that was both too long for a host and too short for a real region's transfer. It is now one predicate over what is on its way.

| Defect | Cause | Change |
|---|---|---|
| The first refused write waited 2.2 s | A partition could not tell whether another would return a region | The others store that they have none. In the simulator it now waits under 0.5 s |
| Small writes and discards restarted the search | Any change counted as new work | Only a segment's worth does, or a deletion |
| The collector waited for itself | Merges and checkpoints took what a round had planned with | They wait for the round, and the moves may always take the map's reserve |
| Futile rounds consumed the reserve: 25 segments in one seed | Batches were sized for the configured width. In narrower segments, each took a second, padded row | They follow the present width |
| A rebuild stalled in a pool that filled | Hosts and the rebuild shared the headroom | Hosts leave the failed drives' units, less what collection can free. Reserving all of them would stop an aged pool's writes until 4% of it is collected |
| A rebuild stalled with as many devices as columns | Only the failed drive's own device can take its units | Such a segment is evacuated once that device is full |
| Partitions exchanged regions | A partition's need follows its journal and its dirty records | One that has lacked a region keeps twice its need for 1 s. Returning none for that long refused writes after a deletion, in 4 of 3,400 seeds |

4,000 seeds with only the full-pool episode, of which about a tenth have a pool small enough, passed with the map's default shape.
With merge steps of 2 or 16 leaves, which only tests set, 28 of 1,500 failed. In those that were examined, one merge of 80 leaves had left 74 segments of old paths.

**Not done.** An aged pool's drain still waits for the collector if a flood has just used up the reserve (KI-94).
