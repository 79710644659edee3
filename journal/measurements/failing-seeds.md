# Seeds that exceed a pause limit

The current results are under [Seeds 1 to 100,000](#seeds-1-to-100000). Earlier sections describe earlier builds, whose seeds gave other runs.

Found by a model that ran the simulator after about 80 fixes. No run of that build had a wrong answer or a crash.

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
[slow solo owner](../bugs/weakened-tests.md). None has a wrong answer.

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

**A [drained controller](../bugs/drained-controller-takes-over.md)** did not take over for a host that reached only it (seed 20057).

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

### Failed seeds of that build

These are the failed seeds of the last row. No fix was tried.

| Seed | Diagnosis |
|---|---|
| 3553, 13216, 23488 | An I/O thread is 7 to 13 ms late in each iteration, below the 23 ms that cause a takeover |
| 4647 | Nine frames in a shard, and syncs of up to 7 ms. A checkpoint at level 3 takes about 40 ms, because its intent entries, data, table and marker are synced in series |
| 11844 | Both controllers are killed, and one hangs while it boots. The other waits 1 s for it, which leaves too little time for 150 requests |
| 20971 | The owner loses 10% of the enclosure's packets while it recovers its volumes. In the second row's run of this seed, it was replaced after 1.9 s |

After a power loss, a host's first connection attempt can also wait 1 s for TCP's retransmission, as in seed 6315 of a17c004.

## Seeds 1 to 100,000

On a 32-core VM, 22 seeds failed, all for a pause limit, 42 were overloaded, and 461 used over two thirds of a limit. Of seeds 1 to 30,000,
six failed and six were overloaded. The longest excess of an overloaded seed was 1.55 s, in seed 37686.

A seed ends at its first violation. So each of the 22 was run again in a debugger that skipped the report of a pause. In 20, every request then
completed, and the data check passed. Seed 55350 passed it too once the workload's 10 s timeout was also skipped. **Seed 54735 had
[lost data](../bugs/replayed-cache-looks-old.md)**, which is fixed. The range was not run again after that fix, which changes only runs that would have quarantined a cache.

The wait is that of the command that exceeded its limit most, which need not be the reported one. It counts from the issue or the latest fault, as the limit does,
in steps of 10 ms. The limit is 2 s unless stated. The causes come from the traces, and no fix was tried for these.

| Cause | Seed and wait |
|---|---|
| A cache of 64 KiB, syncs of up to 3 to 8 ms, and firmware with level 3. 20 to 49 checkpoints a second free too few frames for the 20 to 311 outstanding requests. Some request completes at least every 640 ms | 8321: 1.2 s and 31940: 1.4 s (limit 1 s); 75278: 2.1 s; 42925: 2.2 s; 3653: 2.4 s; 91617: 2.8 s; 7138: 3.2 s; 50732: 3.3 s; 15091 and 62846: 3.4 s; 6315: 3.6 s; 25379: 3.9 s; 59477: 4.1 s, with a slow thread too |
| A solo owner has 128 requests outstanding, and its drives are at their cap of 2 MiB/s | 93668: 3.2 s |
| The owner's enclosure link loses 10% of its packets | 62906: 2.01 s; 62696: 2.6 s |
| A thread is up to 7 to 17 ms late in each iteration, below the 23 ms that cause a takeover | 37340 and 92348: 2.1 s; 46760: 2.3 s |
| The same with 13 ms, a drained partner, five frames in a shard and a 6 KiB window. Hosts reset their paths after 250 ms, and one write needs 32 attempts | 93390: 7.6 s |
| The partner is drained, and the enclosure link carries 512 KiB/s. Three reads of 32 KiB at a time exceed the 250 ms I/O timeout. The drive reads of failed attempts still use the link, so each retry fails too | 55350: 10 s without progress, which is as long as the fault lasted. Reads completed about 40 ms after the repair |

`KnownIssue.SlowEnclosureLinkOfASoloOwnerExceedsTheIoTimeoutInEachAttempt` shows the last one. It needs a narrow range of rates: at 256 KiB/s, the
drained partner takes over.
