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

## The seven that remained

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

## After the fixes of lost data

Seeds 1 to 30,000, on a 32-core VM. Other fixes landed between the rows, and any change of the controller gives a seed another run.
No seed had a wrong answer, a host error or a crash. With mixed traffic, seeds 1 to 300 passed before and after.

| Build | Failed | Overloaded | Over two thirds of a limit |
|---|---|---|---|
| a17c004 | 9 | 21 | 27 of the first 5,000 |
| With the first two fixes below | 4 | 15 | 129 |
| With all three, and the corrected check | 6 | 7 | 130 |

So overloaded seeds are a third as frequent. The change in failed seeds is too small to be significant, and 3f144f6 had fewer.

**Preallocation and erasure** were over a quarter of the bytes written during the wait in most seeds with drives capped at 2 MiB/s, and 69% in
seed 16795. Only a shard whose own writes waited paused preallocation. Erasure never paused, and every boot erases the segments that were
in use. Now no shard starts a segment while writes wait on any shard, or for the partner's cache. That lasts at most 5 s, which is the cost:
erasure and a new pool's preallocation can finish that much later for each period of overload. Tests:
`PoolPreallocation.PausesWhileWritesOfAnotherShardWait` and `OverloadedPoolErasure.YieldsToWaitingWritesForALimitedTime`.

**A [drained controller](drained-controller-takes-over.md)** did not take over for a host that reached only it (seed 20057).

**A retry lost its turn.** A host with a long keep-alive timeout gets no `busy` answer, so with an I/O timeout of 250 ms it resets its path.
Its retries arrived while the earlier attempts were still queued, and started at the end. In seed 27576 of the second row, the run's first
write was still waiting after 2 s. The queue now drops the requests of an ended association at its next tick, and passes their turns on. The first attempt missed the requests
that admission had already dropped. A forwarded or already started write still loses its turn. Test:
`Backlog.KeepsTheTurnOfWritesThatTheirHostRetriesOnAnotherPath`.

**The check** applied the 1 s limit to the aftermath of a failure. In seed 986, the array counted as settled in the instant of healing, with 95 requests
outstanding. They had 2 s, and a read that was issued 6 us later had 1 s to pass them. A command that is issued while such requests are
outstanding is now due 2 s after the failure, or 1 s after its issue if that is later. That is weaker only within 1 s of a failure, and is what
promise 4 states. Of the second row's 19 seeds, three overloaded ones pass with it. Tests: `Backlog.OfAFailureKeepsItsDeadlineAfterTheArrayHasSettled` and
`Backlog.LimitIsOneSecondAfterAFailureThatLeftNone`.

### Open

These are the failed seeds of the last row. No fix was tried.

| Seed | Diagnosis |
|---|---|
| 3553, 13216, 23488 | An I/O thread is 7 to 13 ms late in each iteration, below the 23 ms that cause a takeover |
| 4647 | Nine frames in a shard, and syncs of up to 7 ms. A checkpoint at level 3 takes about 40 ms, because its intent entries, data, table and marker are synced in series |
| 11844 | Both controllers are killed, and one hangs while it boots. The other waits 1 s for it, which leaves too little time for 150 requests |
| 20971 | The owner loses 10% of the enclosure's packets while it recovers its volumes. In the second row's run of this seed, it was replaced after 1.9 s |

After a power loss, a host's first connection attempt can also wait 1 s for TCP's retransmission, as in seed 6315 of a17c004.
