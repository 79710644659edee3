# The longest wait at full load

2027-01-08. At the [baseline](baseline.md), crashes met their target, but upgrades, hangs and double kills were bimodal:
most cycles were quick, and some fell below the offered rate for seconds.

## Method

Three records of one run were merged on the monotonic clock: every operation slower than 8 ms, grouped into bursts by
host and shard; the nodes' logs; and a system-wide `perf record -g -e cpu-clock`. That gives a profile of each burst. The
profiling runs had 3 cycles of each kind, on 32-core VMs that return free memory to their host. They ran once each, and
several changes share a run, so those gains are not separated.

## What the profiles showed

| Finding | Change |
|---|---|
| The VM's default congestion control is BBR, which paces a burst at the previous rate | Reno on every socket |
| Each poll retried every read that waited for the drive queue, so a backlog cost quadratic time (from reading the code) | Those reads queue in order. Solo cache hits share one confirmation per poll |
| A journal batch took 17 commands | Adjacent pages go in one |
| After a cold restart, hosts needed 240 ms for 96 Identify commands in sequence | `dyad-host` sends 24 at a time |
| After a hang, hosts waited out their 250 ms timeout although the survivor had announced the takeover | `dyad-host` resets a silent path at that notice |
| The kernel packs tasks onto few CPUs: 14 idled during a backlog. The enclosure's workers inherited a reactor's CPU | Dedicated CPUs by default, hosts bound one by one, real-time control threads |
| Destage shared the enclosure's cores with host reads | A third of the cores serve only destage |

Together these took the median crash from 38 to 19 ms, the hang from 805 to 351 ms and the cold restart from 1,045 to
754 ms. One upgrade still took 1.3 s.

## The collapse is page faults

In every remaining collapse, the hot shard's reactor or its enclosure core spent 25 to 60% of its time in
`post_alloc_hook`, where the kernel zeroes a page and the hypervisor must first supply it. The feedback is positive: a
backlog grows buffers, the faults slow the reactor, and the backlog grows. Freed buffers went back to the kernel, so each
burst paid again. Processes now keep freed memory, and each reactor prefaults its heap and receive buffers at boot. That
costs up to 40 MiB per reactor, and nothing with a small cache.

Alternating runs, 3 each with 2 cycles per kind, on a 32-core VM whose memory stays resident. Each cell is the range of
the runs' medians, then the worst cycle:

| | Freed memory kept (b6b0916) | Also prefaulted, hosts apart from other threads, index prefetch (0e9290a) |
|---|---|---|
| No fault | 5.3-6.1, 6.6 ms | 5.5-7.4, 7.6 ms |
| Upgrade | 16-23, 24 ms | 12-17, 19 ms |
| Rollback | 16-24, 27 ms | 12-17, 22 ms |
| Rejoin | 7.6-9.2, 14 ms | 5.5-5.8, 14 ms |
| Crash | 14-18, 21 ms | 18-24, 28 ms |
| Hang | 304-317, 337 ms | 310-315, 334 ms |
| Cold restart | 524-683, 717 ms | 449-625, 662 ms |

The crash became about 5 ms slower. The likely cause, not verified, is that the dying process and the three control
threads now share three CPUs.

One source of faults remains. A journal is a ring indexed by LSN in a sparse file, so on tmpfs every solo write touches a
new page. Where the hypervisor had taken the memory back, that limited a solo controller to about 180,000 op/s, and one
hang needed 1.1 s. Prefaulting ahead of the journal was rejected: the enclosure does not know where a journal is, and
real drives have no such cost.

## Wrong guesses

- The baseline's hypothesis, a hot shard that waits for destage. The cache was only 86% full; the writes waited for mirror
  credits behind a slow reactor.
- TCP timeouts. The kernel's counters showed none during two collapses.
- A slow reservation commit on a worker thread. On tmpfs it runs inline.

## Each change by itself

One binary had a switch for each change. The variants alternated on a 32-core VM whose memory had been touched, with one
cycle per run, and each cell lists its runs in order. Times are in milliseconds.

| Change | Figure | With it | Without it |
|---|---|---|---|
| `dyad-host` resets a silent path at a takeover's notice | Hang | 197, 254, 204 | 394, 454, 415 |
| 24 Identify commands at a time | Cold restart | 428, 582, 444 | 514, 704, 460 |
| Enclosure cores reserved for destage* | p99 after a crash | 1.0, 2.1 | 10, 7 |
| | p99 of a blank resync | 1.8, 2.6 | 4, 4 |
| | Cache misses, thousand op/s | 698, 678, 703 | 1,020, 1,106, 971 |
| Destage batches of 16 records, not 64* | p99 with no fault | 0.68, 0.88 | 0.79, 0.87 |
| No fast bins in `malloc` | Drain of 1,024 volumes | 51, 66, 71 | 85, 84, 86 |
| | Crash with 1,024 volumes | 75, 36, 73 | 107, 34, 38 |
| Real-time control threads | Hang | 197, 254, 204 | 270, 191, 214 |
| Reno | Hang | 197, 254, 204 | 199, 180, 242 |
| Freed memory kept and prefaulted | Hang | 197, 254, 204 | 195, 181, 156 |
| Adjacent journal pages in one command | Hang | 197, 254, 204 | 172, 160, 189 |

The last four show no gain here, and the last two may cost something. This VM had no slow page faults, which is what the
prefaulting is for. The smaller batches' gain is within the noise here; without the reserved cores it was
0.3 ms in both runs. The reserved cores are a real trade-off, and the main job decides it.

\* Two runs. The first of each variant came while the VM waited for its host's CPUs, for 519 and 128 s in all. One timed out.
In the other, which also had busy loops on the hosts' CPUs, the load fell 13 s behind with no fault. That was not profiled.

## The hang

A hang costs `failure_timeout`, and then the backlog: the shard with the busiest volume gets a third of the load and drains it
on one core. The wait is about 1.6 times the timeout, so 200 ms gave 316 ms. The default is now 125 ms, with the same 25 ms
heartbeats. Thirty minutes of overload then gave no false takeover, but [separate machines](separate-machines.md) gave two,
both from a stalled mailbox. A single lost packet stalls it for TCP's 200 ms, so a partner that still answers on the mirror
link gets twice the timeout. That adds 125 ms to the takeover of a controller that has lost only the enclosure.

## The runs before release 1.1.0

| Median; worst, in ms, at 5fe805b | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Upgrade | 13; 16 | 16; 28 | 18; 25 |
| Rollback | 16; 24 | 19; 26 | 20; 38 |
| Crash | 16; 35 | 19; 50 | 18; 39 |
| Hang | 199; 260 | 260; 266 | 190; 269 |
| Rejoin | 5; 120 | 6; 127 | 5; 84 |
| Takeovers counted for 28 injected failures | 29 | 28 | 28 |

The report now attributes takeovers to events. Every extra one was in a cold restart, where the lone controller can fence in two
transactions.

The rejoins had become worse, from 30 ms. After a double kill, an owner now verifies its whole cache before the resync ends. With
4 records per volume and poll instead of 16, those rejoins fell from 7-37 to 4-11 ms, and their resync rose from 0.8-1.1 to
1.2-1.9 s (three alternating runs of 4 cycles; the 127 ms did not recur on either side). In the same runs, `dyad-host` left a silent
path after a quarter of its timeout instead of a third. That was meant to remove the hangs of 260 ms, and did not: 3 of 12
remained, against 5 of 12.

[slowest-cycles.md](slowest-cycles.md) has their cause, and the work that followed.

## What is left

**The p99.** In three 10 s windows with no fault, the controllers measured 0.30 to 0.31 ms from a command's arrival to its
completion, and the hosts 0.79 to 0.82 ms. The rest is the socket path and two wake-ups of the host process. Hosts spent 27% of
their CPU time in `finish_task_switch` and in interrupt-disabled wake-up and timer code, and reactors 11% in waking them. Idle-priority
busy loops, meant to keep the hosts' CPUs awake, raised the p99 to 2 to 4 ms.

**The p99 of a resync.** Three ways to send less at once did not reach 1 ms, and put the resync's own target at risk:

| | p99, ms | Blank resync, s |
|---|---|---|
| Window of 64 records (kept) | 1.8, 2.6 | 1.4, 1.7 |
| Window of 16, on the same VM | 1.3, 1.4 | 2.2, 2.2 |
| Window of 16, on a noisier VM | 1.6, 3, 9 | 2.5, 3.7, 3.2 |
| 16 records per poll, on that VM | 1.9, 7, 5 | 2.7, 4.8, 3.6 |
| 4 records per poll, on that VM | 1.3, 2.1, 4 | 3.7, 4.5, 4.4 |

**1,024 volumes.** In a profile of idle drains and rejoins, the controllers' control threads had about 45% of the samples and the
enclosure's 9%. They rebuild the whole state for each transaction, and spent 18 of those 45 points in `malloc` and `free`.
Sending only the changed reservations would not help a takeover, which changes all of them.
