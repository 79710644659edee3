# The simulator's pause check under overload

## Problem

Seeds 1 to 3,000 [passed for about 40% of commits](../measurements/overloaded-seeds-at-level-3.md). With 75% of them at format level 3, seeds 1 to 15,700 had
10 failed and 21 overloaded seeds. A run allowed none and two, so almost no commit would have passed.

| Failed seeds | Cause |
|---|---|
| 6 | A queue that drained steadily on hardware that the allowance did not describe: level 3's checkpoint, a TCP window of 6 KiB, or the journal's bytes on drives of 2 MiB/s |
| 2 | A thread that is 7 or 13 ms late in each iteration, with that window (KI-62, KI-63) |
| 1 | A replay over an enclosure link of 1 MiB/s, which completes nothing for 2 s (KI-62) |
| 1 | A controller rebooted for a rollback while the seed had swapped the enclosure's files. That was a defect of the episode |

## Why the system was not changed

- Each of level 3's serial steps makes the next one safe, and the [attempts to merge or fill them](../measurements/overloaded-seeds-at-level-3.md#attempts) did not change the counts.
- The order cannot be FIFO. With a queue depth of 4, the array does not see the commands behind the first four, and its shards are independent.
  In one seed, volume 1's writes waited up to 1 s while those of another shard took 20 ms. The old check counted those as the work ahead of volume 1's.
- A takeover from a thread that is under 23 ms late would also follow every saturated core.

## The replacement

The limits, the workload and the seeds are unchanged, and directed tests still get no allowance.

| Part | Before | Now |
|---|---|---|
| A command's service time | Level 2's checkpoint, and twice its bytes | The steps and bytes of the current level and mode, the TCP window and the scheduling delays (`hardware_model.cpp`). A mirrored volume gets no time for the journal |
| The amount that counts | The queue when the wait began | The longest queue of each volume during the wait |
| A stall | No command of its host and volume completes within the limit | The same. While a command has not left its host's queue, any volume counts |
| A slowdown | Over 2 seeds in 3,000 needed an allowance | All long queues of a run together take over 65% of their modeled time, plus 5 s |
| An owner that a fault delays by under 23 ms a message | No allowance | The delay is part of the model, for each attempt. Over 2 such **degraded** seeds fail a run |

The count of overloaded seeds was a Poisson sample with a mean of 4, so it could not tell a slowdown from chance. The sum covers about 450 seeds. It is 56% of the
model at level 3 and 52% at level 4, with a standard deviation of 2% for 3,000 seeds (bootstrap). With `--mixed-traffic` it is 90%, since the model
ignores pacing, so those runs keep the count.

**Two things are weaker.** A single seed with a slow queue can now pass where it failed, and up to two degraded seeds pass.

## Injected defects

Both checks judged the same runs, with 75% of the seeds at level 3. The defects were temporary edits of the product.

| Defect | Seeds | Old: failed, overloaded | New: failed | New: share of the model | Caught by old, new |
|---|---|---|---|---|---|
| None | 3,000 | 0, 5 | 0 | 56% | A false failure; a pass |
| A stall: in a nearly full cache, 1 checkpoint in 200 sleeps 1.5 s | 1,000 | 38, 1 | 33 | 65% | Both |
| A halved destage rate: each such checkpoint sleeps for as long as it took | 3,000 | 18, 17 | 4 | 80%, fails | Both |
| It sleeps for half as long | 3,000 | 8, 8 | 1 | 67%, fails narrowly | Both |
| The enclosure gives half of its capped rate | 3,000 | 19, 11 | 1 | 82%, fails | Both |
| A starved volume: while others write, volume 1 starts one write in 20 ms | 1,000 | 21, 3 | 16 | 75%, fails | Both |

## Dropped

- **No bound on overtaking while a command is in its host's queue.** It explained no further seed, and lost one of the starved volume's 16.
- **Excusing every wait beside a tolerated fault.** It would hide a stall.

## Level 4, and the final check

The same defects ran again after the changes below. Level 4's seeds take 45% of their model, so their limit is 50%.

| Defect | Seeds | Old: failed, overloaded | New: failed | New: share of the model |
|---|---|---|---|---|
| The stall | 1,000 | 33, 1 | 32 | 64% |
| The starved volume | 1,000 | 18, 4 | 11 | 77%, fails |
| Level 4: each checkpoint sleeps for twice as long as its map and root took | 1,500 | 6, 1 | 2 | 56%, fails |
| Level 4: half of the capped rate | 1,500 | 7, 0 | 1 | 54%, fails |

The amount was first the longest queue of all volumes together. Commands of idle shards used it up, which failed about one level 4 seed in 4,000. With each volume counted apart, two of three such
seeds pass. The starved volume then fails 8 of 1,000 seeds, against 16 with the old check, and the run fails its drain time at 80%.

## Mixed traffic through a bottleneck

Those seeds have requests of up to 256 KiB and drives of at least 32 MiB/s, but a link still counted as working from 4 MiB/s. In one of 240, all links shared 8 MiB/s. A level 3 takeover
took 5 s, since it scanned the pool three times beside the hosts' retries. With one scan fewer, the hosts' commands still exceeded their I/O timeout in each attempt (KI-42). So below 32 MiB/s
no pause limit applies to these seeds. **That is a weaker expectation,** for this combination only. The data checks are unchanged.

## A replay beside a tolerated fault

The first version left the replay above as a failure. Three more followed in about 10,000 seeds, at levels 3 and 4: a takeover reads 1.4 to 2.8 MB of journal, and a
window of 6 KiB with 6 ms of delay carries 1 MB/s. At that rate about half of all commits would fail.

So while an owner has such a fault, the foreground bytes to and from the drives add their transfer time to the limit, up to 3 s. An idle stall transfers nothing and gets nothing. The seed counts as
degraded. **This is a third respect in which the check is weaker:** those runs break promise 4 through KI-62, and the old check failed each of them. Now the third in a run does.

## A bound on overloaded seeds

Without any bound, their count in seeds 1 to 3,000 rose from 5 to 9 unnoticed, and an order that delays a few commands at the same throughput would pass.
So a run again fails on that count, at 21 of 3,000. That is still looser than the 2 of the old check.
