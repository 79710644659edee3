# One scheduler replaces the admission policy

It supersedes [the admission policy](admission-policy.md). docs/admission.md has the result. The first sections are about the first version, which was tuned at
format level 3. [The second version](#the-second-version) replaced its rates, overdue requests and windows for each volume.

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

## The second version

At format level 4 the first version failed 18 of 43 directed tests of load, many only for their tiny stripes. Four were KI-80. The collector and the merges were not paced.
All figures from real processes below are single runs on a 32-core VM with a load average of 35 to 80, so they are only indicative. No run was at full size.

### Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Pacing by free space | A required wait for each class, as in ZFS's write throttle. It needs no measured rate, so it covers the collector's cost too, and both controllers get equal waits | A rate for each tier, the first version. It charged overwrites, and needed a sum over the shards for each tier |
| Starvation in a full cache | A share of the spare rate that grows with the priority | One overdue write in 100 ms for each shard (reasoned): of 1 MiB, that is more than slow drives have |
| Yielding to a backlog | Wait until the priority is 400 ms | A share of the small requests' rate (reasoned): beside one slow reader that is nearly 0 |
| Small writes' window | One for each shard and path, sized by Little's law from the bytes in flight at a request's start | One for each volume: their minima add up. One for each class: the lower target yielded to the higher, and an excess host waited 1.7 s |
| Slices | Kept | Without them, a small write beside writes of 1 MiB waited 57 ms instead of under 15 |
| Frame claims | One claim on the shard replaces the controller's claim and the volume's reservation | None: `ForwardedWriteStarvation` then had 1,011 to 1,068 ms at level 3. The final version also passes if a claim lasts only one round |
| Large writes' window on the drives | 2 ms, as before | 4 and 6 ms: see below |

Deleted: `BacklogLimit`, the journal stream's backlog limit, the volumes' windows, overdue requests, the tiers' rates, the frame reservation and the limit on the time of slicing.
The scheduler, the queue and `BacklogLimit` had 2,343 lines and 55 numeric constants. They have about 2,320 and 52, with the budgets of background jobs. So it is hardly less code.

### Each change's own gain

Each row turns off one rule of the final version, or compares the commits before and after it.

| Rule | Test | Without | With |
|---|---|---|---|
| Freed frames reach bulk writes over 10 ms | A quiet volume's p99 beside a flood on the link, relative to alone | 4.3 (3.8 at level 3) | Under 2 |
| A write that would commit too late is returned first | `JournalOverload`, a volume's completions in 3 s | 40 | Over 48 |
| Excess writes leave half of the window | `MixedTraffic`, a small write in a crash | 61 ms | Under 50 |
| Queueing on the drives counts as a backlog | `LoadProperty` without batteries, the longest steady small wait of three seeds | 105 ms | 95 |
| A backlog begins at 10 ms instead of 25, and includes the link | The same. Then `backlog-after-outage` at scale 0.15, in its last 8 s | 95 ms; 6.6 s | 80 ms; 0.4 s |
| The large window takes the small one's base latency | The same seeds | 130 ms | 95 |
| Shares of hosts for large requests | The same seeds, through their events | 115 ms | 49 |
| Retries keep their age across controllers, and are not charged again; the shares save up 100 ms | Seeds of 30 at level 4 with a wait over 2 s at three times the capacity | 9 | 0 |
| The store's writes do not count against the limit of reads | A read beside a saturated journal | Over 2 s | The seed passes |
| Large writes follow the partition's headroom | `CollectionProperty`, the longest small wait of 10 seeds | 315 ms | 74 to 120 |
| Smaller large requests go first (with the fixed wait for a backlog) | `restore-storm` at scale 0.15 without batteries, the longest wait | 5.6 s | 1.6 s |
| Destage keeps a sixth of the cache in flight | KI-72: the longest wait when throttled drives recover, 64 MB of cache | 1,012 to 1,066 ms | See [below](#ki-72) |
| Large writes yield to a late job | | No simulator test changes | |
| The collector's and the merges' shares | | Not measured alone | |

`LoadProperty` at level 4, before the rewrite and at the end. The tests differ, since journal adoption and a corrected model came between them:

| | Seeds that pass | Small, steady | Small, beyond the event's pause | Large, likewise |
|---|---|---|---|---|
| Before | 9 of 20 | 197 ms | 539 ms | 1,656 ms |
| After | 20 of 20 | 80 ms | 82 ms | 348 ms |

At three times the drives' peak, 22 of 24 seeds completed at least 90% of it, and the other two 87%. On a slowed core, the four seeds of CTest complete 94 to 98%. One of 20 had 89% in an earlier version.

### KI-72

It was no matter of a hung drive. Each of 12 partitions had grown its destage window to 4 MB while the drives were fast. Once `fill-cache` had throttled them, 50 MB of a 64 MB cache were in flight,
and the first checkpoint queued behind all of that. Starting each window at its minimum changed nothing, since the prefill had grown it.
With a cap of 1/128 of the cache for each partition, the longest wait was 218 ms. The final cap is a sixth of the partition's share, which is 1/72 there: a drive that hangs right after the fill then gave 222, 481 and 492 ms.

### The window of large writes on the drives

The journal may gather a group for 4 ms, which the window takes for queueing. So it stayed at 64 KiB, although the drives had room. A higher target helps bulk, and hurts appends at depth 1.
At scale 0.15 without batteries:

| Target | `restore-storm`: bulk MB/s, small p99 | `log-appends`: bulk MB/s, longest small wait |
|---|---|---|
| 2 ms | 48; 21 ms | 48; 1.9 s |
| 4 ms | 69; 26 ms | 51; 5.7 s |
| 6 ms | 77; 31 ms | 52; 9.3 s |

Instead, the journal now ends its gathering at 16 records while a large write waits for the window. In the simulator, on drives of 200 MiB/s beside 4,000 small writes a second, bulk rose from 31 to 90 MiB/s,
and the small writes' mean wait from 2.9 to 3.1 ms. One pair of real runs was inconclusive: `restore-storm` improved and `log-appends` got worse, but their p99 without bulk already differed by up to 2.7 times.

### Wrong guesses of the second version

- A share that followed the small writes' rate let a flood's own burst open it. The flood then took the last frames, and a quiet volume was 47 to 117 times slower.
- A window that took any completion at its minimum size as the base took one that had started in a long queue. It then oscillated, hosts timed out, and most of the journal was retries.
- Hosts were first marked as excess only once a write had waited. A new owner then queued a whole flood's retries as small.
- With cores 100 times slower, the partner declared the I/O thread slow and took over. The test uses 20.
- A sliced write that started within its share lacked the frames of its later slices, expired, and was journaled again and again. Such a write is no longer sliced.

## What remains

- A retry still sends its data again. In `restore-storm` that is 30 to 130 retries a second, about as many bytes as the bulk writes that complete. Withholding the R2T would need the front end
  to predict the wait, and most of these waits are just above 150 ms.
- Without batteries, appends at depth 1 that need commits within 6.7 ms fall behind beside bulk writes (KI-54).
- Bulk writes yield only to a backlog on their own controller.
- Urgent destage does not yield to a backlog on its core. `backlog-after-outage` at scale 0.15 and level 4 waited 5.0 s after an outage of 2 s and a boot, and fails its pause limit.
  Its small writes need nearly all of what the drives carry for a solo controller, and [one cause was a defect](../bugs/backlogs-at-level-4.md). `small-writes-fall-behind-restore` and `restore-beside-oltp` pass, with small waits of up to 387 and 209 ms outside an outage.
- At level 3, 5 of 20 solo seeds of `OverloadProperty` have a write that waits over 2 s (KI-91). Write-throughs take 160 to 360 ms there, in one window with journaled writes that take a few, and the fast ones
  keep it large. Counting a write-through's latency twice did not help, nor did a pause of growth after a late one. The first version had such a wait in 3 of 10 seeds of an earlier form of the test, with 0.7 s outstanding.
- Excess writes get only a sixteenth of destage while other small writes overload the array, where the first version gave them half.
- If many equal hosts overload the array with small writes, none of them is ahead of its share, and a light host waits as long as they do.
- Large writes wait up to 830 ms where the collector is the limit, and about 600 ms beyond an outage in 1 of 30 seeds.
- With level 3 or 4 as its format, `MixedTraffic` gets less than the 80% of the drives' raw rate that it demands, since it does not count metadata or parity.

## The order of claims

Claims on the floor's frames first went to the oldest write. The audit's `kill_beside_bulk_writes` without batteries showed what that costs: a restore has 2 s of writes queued, each
older than another volume's write of 70 KiB, which then waited for all of them. These are the longest waits of 12 runs each, on a busy 32-core VM.

| Version | Median | Worst |
|---|---|---|
| Release 1.3.0 | 0.41 s | 0.74 s |
| By age | 0.75 s | 2.32 s |
| By priority between volumes, and by age within one | 0.24 s | 0.76 s |

By priority alone, a forwarded write of 1 MiB starved behind its own volume's later writes (`ForwardedWriteStarvation`).
