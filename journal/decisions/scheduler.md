# One scheduler replaces the admission policy

It supersedes [the admission policy](admission-policy.md). docs/admission.md has the result.

## The problem, and its cause

After an outage of 2 s, open-loop small writes stayed behind for half a minute, while the array was redundant and its drives had room.
The suspects were a saturated core, the retries and the flood class. `dyad_request_wait_seconds_total` and `benchmarks/trace_waits.py` were
added to tell them apart.

One run on an idle 32-core VM, with six cores a node, a 6 GB cache and drives of 1 GB/s. 20 hosts write 380 MB/s of 4 to 16 KiB, 60% of that
into four volumes on two shards of controller a, beside eight restores. The rows are controller a's, over 3 s each:

| Phase | Host writes of both | Load of its six cores, in % | Small requests that wait, on average | Retries/s |
|---|---|---|---|---|
| Before the fault | 1,240 MB/s | **97** 87 85 **96** 86 80 | 24 for the core | 1 |
| Solo, 6 s after the outage | 419 MB/s | **93** 87 82 **98** 70 80 | 870 for the drives' flood window, 50 for the core | 203 |
| Solo, during the swap | 320 MB/s | **89** 66 65 **88** 56 66 | 602 for that window, 602 for a conflict, 227 for the journal | 6,395 |
| Redundant, 22 s after the outage | 647 MB/s | **94** 77 64 **97** 66 76 | **980 for the mirror link's window**, 37 for the core | 65 |
| Redundant, 29 s after it | 715 MB/s | **95** 81 74 **96** 73 80 | **1,091 for that window**, 36 for the core | 12 |

The longest small waits were 5.6 s in the restart, 7.6 s in the swap, 6.1 s in the failback and 4.5 s after that.

So it takes two of the suspects together:

- A backlog made a host's small writes a flood, and a flood needed the window of bulk writes, which aimed at 0.5 ms.
- The latency that this window saw was that of the saturated core, not of a queue on the link. So it could not grow, and held the backlog
  at a small batch for each loop iteration. The restores meanwhile kept about 250 MB/s. (The window's size was inferred, not recorded.)

Retries are not the cause: they were under 1% of the requests while the array was redundant. The conflicts are writes that wait
behind one write whose block has a write-through in flight.

At a tenth of the size, on a busy machine, no core saturated, and the backlog ended within 6 s. The case of databases beside sequential
restores never reached its fault at full size: the restores overwrite each other in the cache, so it did not become full within 2 minutes. At
a quarter of the size it did, and a large write waited 2.07 s.

The simulator has no saturated cores, but shows the other half. In 1 of 42 mixes the backlog was still 2.1 s deep at the end, waiting for the bulk
writes' cache budget.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| What contains a flood | A host's lead in virtual time, which costs it at most 90 ms | Its queued bytes: that was the cause. Strict fair shares (reasoned): an open-loop host that needs 60% beside four floods would fall behind without limit |
| Weights in the cache | One curve, with a level for each class | Bands with a guaranteed eighth: it held only within one shard. A shared virtual clock (reasoned): the other controller cannot see it, but it sees the free space |
| Parts of the shards | By the priority of their first request | By queued bytes: a deep queue set everyone's wait. Equal parts: tried, see below |
| Window of small writes | One for each volume, with a base latency that is measured again | One for each shard (reasoned): a volume whose commits hang would hold it |
| A backlog on a core | Large requests of all shards fall to a sixteenth | Moving host queues or volumes: not built |
| Starvation | One overdue request for each shard in 100 ms | One for each volume in 150 ms: many volumes could take all of the drives |

Deleted: the flood class and its window, the drives' rate bucket, the guaranteed bytes, the exchange of queued bytes, and the rule that a full
flood window stops large writes. Kept, because their tests still need them: the frame claim, the floor, slices, `RetrySeniority` and level 3's `BacklogLimit`.
So it is one model in separate parts, but not less code.

## Each change, in the simulator

`LoadProperty`, seeds 0 to 41, at format level 3. Waits are each seed's longest, less its outage, in ms: the mean and the maximum.

| Version | Small, before the event | Small | Large | Small, at the end | Seeds over the pause limit at three times the capacity |
|---|---|---|---|---|---|
| The admission policy | 14; 83 | 203; 1,612 | 381; 1,162 | 77; 2,112 | 3 |
| First version | 20; 184 | 197; 702 | 362; 640 | 35; 242 | 8 |
| An excess write counts as small after 90 ms; parts by priority; earlier short batches | 18; 148 | 169; 798 | 348; 866 | 30; 165 | 0 |
| Writes pass one that overlaps a write-through; a first window of 32 KiB on the drives | 17; 129 | 129; 490 | 330; 827 | 27; 136 | Not run |
| A reserve of 1%; an excess write counts as small after 200 ms; a bound on the passing | 18; 148 | 136; 490 | 339; 769 | 28; 130 | 0 |
| Not chosen: a host is charged when a write starts, and is never promoted by age | 27; 204 | 185; 649 | 350; 789 | 34; 197 | 1 |

The drives were 103 to 104% busy by the model in all of them. The levels of the cache were tuned on these seeds. The model overstates a journaled write's cost under overload, by up to half.

## At full size

The same case, before the reserve of 1%, on a 32-core VM whose host was busy: its CPUs waited 260 to 540 s in a run, against 54 s above. The old and the new version ran
alternately, twice each, so these figures are only indicative. They are the longest small waits, and include the outage of 2 s.

| Version | Restart | Swap | The last 15 s | Retries |
|---|---|---|---|---|
| Old | No report within 110 s | | 1,450 writes still waited for the cache | |
| New | 9.5 s | 12.8 s | 10.1 s | 76,492 |
| Old | 9.0 s | 18.9 s | 21.5 s | 92,191 |
| New | 4.0 s | 3.8 s | 1.1 s | 9,563 |

So the backlog now shrinks where it grew, but the aim of 3 s is missed. The busiest core of the solo controller was 95% busy, and so were the enclosure's.

In one run each of `dyad lab benchmark --scale 0.3 --workload flood`, the p99 of all requests went from 3.7 to 3.0 ms without a fault, and from 12.9 to 8.4 ms in a crash,
where the median rose from 0.5 to 4.5 ms. Before the cache was full, the rate fell from 225,000 to 179,000 op/s, and afterwards it rose from 173,000 to 191,000.

## Wrong guesses

- With weights of 625 to 16, excess writes starved whenever the other small writes were overloaded too.
- A first window of 256 KiB for each volume is over 250 ms on drives of 2 MiB/s. Hosts timed out, their retries were journaled too, and seed 52 failed.
- Without a reserve, and with the promotion after 90 ms, a flood of 2 MiB took the last frames at format level 3. A light host on its volume waited
  41 ms without a fault and 147 ms in a crash. Now it waits 0.5 and 23 ms.
- Charging a host only when a write starts left a new owner unable to tell the flood: all of its retries were queued as small, and the light host waited 59 ms.
- Writes that passed one behind a write-through could go on for 2 s, in which that write-through did not complete.
- The penalty also applied on a limited volume, where it gave reads 90% of the limit.
- Ticking every 2 ms while the partner lacks frames was meant to help caches of 64 KiB. Seeds 1 to 3,000 then had two failures and three overloaded
  seeds, and without it none and one. Four of those five have that cache, which frees about ten frames for each checkpoint of several serial syncs.
  No order of requests changes that, and any change of timing draws other such seeds.

## What remains

- Small writes wait longer than before in the steady state of some mixes, and above the aim of 100 ms. With a cache of 2 s of the drives' rate,
  the reserve lasts about one batch of destage.
- A large write that a host retries on the other controller can lose its turn there, and an overdue write's claim does not slow the other controller's writes.
- A flood whose own writes wait over 200 ms delays the other hosts.
- No work moves off a saturated core.
- A retry still sends its data again.
- The collector, the merges and resync do not use `BackgroundJob` yet.
- With level 3 as their default, three directed tests still fail. The quiet volume beside a flood on the mirror link is 3.8 times slower, where it was 51 times and
  may be 2. `MixedTraffic` needs over 8.4 MB of bulk writes in 250 ms, and gets 4.1 MB with 32 KiB (it was 5.9) and exactly 8.4 with 256 KiB (it passed). None is diagnosed.
