# Moving work off a saturated core

docs/balancing.md has the result.

## The problem

A volume's ID fixed its core, and a host's connection never moved. In [the scheduler's profile](scheduler.md#the-problem-and-its-cause), the two threads with the hot volumes were 94 to 97% busy, and
the other four 64 to 87%. Those two also served a third of the host connections, although any thread could have.

## The question for a 32-core machine

A busy 32-core VM cannot run `scenarios/mixed/` at full size. Where are the limits at that size: which workloads miss the
targets, for which cause, and is any core still saturated while others idle? An idle one answers that. [Its answer](../measurements/mixed-workloads.md) has its own entry.

## What each part gains

`benchmarks/balancing.py`: 24 hosts, 4 KiB, half writes, closed loop, format level 4 with batteries, and drives in memory without a cap. The variants alternate. The 32-core VM lost 15% of its busy time
to its host in the three runs at depth 64. The run at depth 16 was on another one, which lost 12%. Figures are thousands of op/s over 2 s.

| Traffic, on 6 threads | What can move | Off, depth 64 | On, depth 64 | Medians | Off, on at depth 16 |
|---|---|---|---|---|---|
| One volume | Only connections | 225, 209, 242 | 321, 233, 299 | +33% | 271, 343 |
| Six volumes on controller a, one for each shard | In effect only partitions | 682, 433, 738 | 781, 894, 808 | +18% | **462, 379** |
| Zipf 1.2 over 96 volumes | Both | 572, 574, 600 | 664, 715, **541** | +16% | 313, 409 |

- With one volume, its thread stays at 89 to 100% and the others at 16 to 28%. What is left there is the shard's own work, so about 300,000 op/s is the limit of a volume.
- With six volumes, controller b's threads go from about 20% to over 80%. The longest wait, handovers included, was 38 to 43 ms, against 20 to 52 ms without them.
- **At depth 16 the move lost 18%**, in one run. No thread was then above 80%, so the array was not the limit. Probably the hosts were: each one's batches are now divided between two connections, on 11 CPUs for 24 hosts. That is not measured.
- Under Zipf, the threads of a controller differed by 20 to 43 points without balancing, and by at most 7 with it.

## More shards than cores: no

| Traffic, on 3 threads | 3 shards | 6 shards |
|---|---|---|
| Zipf 1.2, depth 64 | 356, 532, 432 | 395, 445, 429 |
| Zipf 1.2, depth 16 | 305 | 274 |
| Uniform, depth 64 | 421, 360, 420 | 405, 377 |
| Uniform, depth 16 | 255 | 251 |

The difference is within the noise, and with one shard for each thread, all threads are already at 90% or more. The connections are enough movable work to fill the gaps, unless one shard alone needs a whole core.
Each further shard has its own mirror link, drive connections and two partitions, whose working space the pool loses. So a new array keeps one shard for each core, and two partitions for each shard.

That also answers whether a shard should move between threads: with one for each thread, a move only exchanges two of them. It was not built.

What this leaves is several busy volumes in one partition, which together get one core. Four partitions for each shard would halve that chance, and could still use only two cores, one on each controller. It was not measured.
The fix is to move a volume to another partition, which needs a copy of its data.

## Decisions

Only the chosen options were built. The reasons for the others are reasoned.

| Question | Choice | Rejected, and why |
|---|---|---|
| How an NVMe queue moves | A new queue takes the socket, and the old one relays its replies | Waiting until the queue is idle: a throttled write is held for 150 ms, so a queue would stall, or not move, exactly when its thread is overloaded. Moving only the socket calls: every request would still wait for the busy thread. Closing the connection: the host resets its whole association |
| How an iSCSI session moves | It stops reading for at most 10 ms | A relay: aborts, resets and the command window cover all of a session's tasks, so both halves would have to take part in each |
| Who starts a move | The connection, which reads its target after each receive and send | A message to its worker: it would have to be repeated until the connection can move, and follow it between workers |
| A connection's load | Counted commands, bytes and system calls, with fixed costs | Reading the clock: the kernel's work happens in the loop's poll, for all connections at once. The threads' loads are measured, and correct the estimate in the next interval |
| An operator's move | It pins the partition until `volume move NAME auto` | A pin that expires: the array would undo the move later, without being asked |
| Who moves a partition | The controller that has it, one in each second | One planner for both: it needs an election |

## Checks

With a move due every 10 ms instead of every 100 ms, and on in every simulated controller, these passed: seeds 1 to 500, seeds 1 to 300 at level 4, and the directed tests of `sim_test` and `iscsi_sim_test`.
The exception, `StaleRoot`, then also failed without moves. Even seeds of level 4 and 60 iSCSI campaigns now move connections in CTest, and `tests/system/test_balancing.py` does so with real processes through a crash and a swap.

## Wrong guesses

- The suspicion was that saturated cores cause the long waits of mixed traffic. At full size, the waits that remain are for the drives, or for all cores alike.
- The first `hot-shard` workload named the wrong volumes, since a volume's shard is its ID divided by two, and not its ID. Its first runs had two warm shards instead of one hot one.
