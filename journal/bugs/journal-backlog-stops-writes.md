# Without batteries, an overload stopped all writes

Found by a model that added `--no-battery` to the benchmark. At `--scale=0.005 --cycles=1 --events=none`, no write completed for over 34 s (3 of 3 runs).

## Cause

The first guess was a full pool, but no log named one. Each host had reset its paths about 200 times, and dirty data grew while nothing completed.

The fill kept 512 small writes outstanding on 96 volumes, so no volume was flooded and no window applied. The limit of 256 pending records is for each volume.
The drives need 600 ms for those writes, and hosts time out after 250 ms. Each retry was journaled as well, so the queue only grew.

## Fix

`BacklogLimit` bounds a shard's records that wait for the pool, once a group has been in flight for 150 ms. Other writes wait for admission, where they are refused
in time and keep their turn. The same load then completed about 840 writes a second, which is what the drives allow, with at most one reset of each path.

| Rejected by reasoning | Reason |
|---|---|
| A fixed limit, or one that is always active | Drives with a high latency need many records in flight |
| A window of the admission policy | It learns only from commits, and the first late one waits behind the whole backlog. One stuck volume would also hold it |

## The benchmark's fill

That fill offered three times what the drives can journal, so the open-loop load beside it still fell 15 s behind. With a battery, the lab throttles the drives to a hundredth
of the cache per second. That cannot work here, where the load alone needs five times as much. So the fill now adds the rate that its own journal needs. It again requires a cache that is
97% dirty, and each event starts only with a full cache.

## A second cause

With a full cache, the hot shard's pool then ran out of segments after about 8 s, and writes waited 1.4 and 1.9 s. That shard had precedence, but the other shards'
destage windows held 2 s of the drives' time. While a pool is over half full, a shard whose own is under three quarters now keeps in flight only what it wrote in the last 100 to 200 ms.
A pool whose last segment was being preallocated also did not count as full, so it admitted writes that timed out.

| Scale and events, on a busy 32-core VM | Longest wait |
|---|---|
| 0.005, no event, 2.5 s; before the second fix | 14 and 19 ms |
| 0.02 and 0.05, with a crash; before the second fix | 27 and 45 ms |
| 0.005, no event, 30 s; with a smallest destage window of 1 record | 35, 45, 667 and 840 ms |
| The same with 8 records, as now | 25, 27 and 176 ms |

## Tests

`JournalOverload` completed no write before the first fix. Only the benchmark with `--event-duration 30s` shows the second.

## Cost

After a drive stall of 150 ms, a shard's journal starts again at one record in flight, and at most triples that in each round trip. Rings and write-throughs have no such limit.
