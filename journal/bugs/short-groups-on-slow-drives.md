# Small writes fall behind on slow drives at format level 4

A regular test failed once level 4 became the default: `dyad lab benchmark --scale 0.01 --no-fill --event-duration 500ms --events swap --workload misaligned`. Its drives take 12 MB/s,
and its hosts send about 1,100 small writes a second beside a restore. The runs below ran four at a time on a busy 32-core VM. Each cell is the range of the longest small wait in the swap or its failback, in ms.

| Build | One shard | Six shards |
|---|---|---|
| Before | | Up to 2,700, with large writes included |
| Bulk writes keep their share of the rate that destage had before it yielded | 940 to 1,640 | 1,390 to 3,460 |
| Also: short groups wait 32 ms while any journal is late, and their width minimizes bytes | 700 to 1,510 | |
| The first change, and destage keeps a 24th of the cache in flight instead of a sixth (kept) | 250 to 950 | 1,040 to 1,660 |
| Those, and the deferral at 16 ms | 200 to 1,300 | |
| Those, and the deferral at 32 ms | 90 to 230 | 560 to 1,540 |
| Those, and the deferral at 64 ms | | 210 to 1,020 |

There were two causes.

**Destage's windows were stale.** They had grown while the drives were not capped. A sixth of the cache then took the background's share for seconds. A failback cancelled those writes, but the drives
still had to complete them, so the new holder destaged nothing for 2 s and both caches filled. At full size the limit of three batches is the smaller one, so nothing changes there.

**A group of one page costs four to six pages.** Level 3 wrote through at about one. With 12 journals, this load needs more than the drives have. That remains, as KI-103 and KI-102.
The deferral at 32 ms lowered the journal from 4.1 to about 2.3 bytes per byte, but `LoadProperty` then waited 106 ms against its limit of 100. Its 16 ms form is the commit
"Defer short journal groups while any journal is late", which the next one removes. One journal for each shard instead of each partition would halve the streams, and is untried.

The first change was not shown to gain anything by itself. It is kept because a large write otherwise gets its share of a rate that is low only by choice.
