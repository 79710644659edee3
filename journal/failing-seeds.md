# Seeds that exceed a pause limit

Found by a model that ran the simulator after about 80 fixes. No run had a wrong answer or a crash.

| Seeds 1 to 30,000 | Failed | Overloaded |
|---|---|---|
| Before the fix below | 11 | 11 |
| After it | 7 | 10 |

The [previous release](round-3-measurements.md#seeds) had 3 and 19 in 60,000. So failures are still more frequent, and no single
cause of that was found. With mixed traffic, seeds 1 to 1,500 pass.

## Pool preallocation delayed destage

In seed 2846, a backlog from an enclosure outage took over 2 s to drain. The drives were capped at 2 MiB/s, and six shards were
preallocating a new journal pool with most of that bandwidth. Destage shares a connection with those writes, so a checkpoint of
five records took up to 170 ms. A shard now starts to preallocate no further segment while its writes wait for cache space. Erasure
does not pause.

`PoolPreallocation.PausesWhileWritesWaitForCacheSpace` writes a burst to a new array. It takes 305 ms, against 679 ms with the pause
disabled and 198 ms on a preallocated pool.

The cost is that a new array whose cache stays exhausted finishes preallocation later, and has slower takeovers until then. That
is not measured.

## Open

All seven are at level 3. Each completed at least 29 writes in its last second, so they are slow queues and not stalls.

| Seed | Hardware | Diagnosis |
|---|---|---|
| 8069, 9836 | 2 MiB/s, `journaled`, three shards | Preallocation or erasure of the pool is still 34% and 53% of the bytes written during the wait. Only a shard whose own writes wait pauses it |
| 13847, 22700 | 2 MiB/s, `journaled` | The drives are at their cap, and the journal has 80% and 74% of the bytes. 198 and 46 requests are outstanding |
| 17930, 23962 | Five frames in a shard, syncs of up to 8 and 7 ms | About 32 checkpoints a second free too few frames for the backlog |
| 11866 | Five frames in a shard | Syncs were delayed by up to 494 ms just before the array settled. Nothing completes in the next 300 ms, and the backlog takes the rest of the 1 s |

## Wrong guesses

- The write lists and their intent entries add round trips to a checkpoint. With both disabled, seeds 3,001 to 30,000 had the same
  totals: 7 failed and 9 overloaded.
- Commit marks take little bandwidth: all index writes are 3 to 5% of the bytes in the first four seeds. The effect of their
  latency is not measured.

## After the starvation fixes

Of seeds 1 to 20,000, three exceed a pause limit: 6490, 12233 and 13847. Five more pass only because the seeds excuse a
[slow solo owner](weakened-tests.md). None has a wrong answer.
