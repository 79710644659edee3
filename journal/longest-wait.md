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

## What is left

A hang costs the 200 ms of `failure_timeout`, and then the backlog: the shard with the busiest volume gets a third of the
load and drains it on one core. A shorter timeout would meet the target and risk false takeovers, so it stays.

The p99 includes two wake-ups of the host process. Hosts spent 27% of their CPU time in `finish_task_switch` and in
interrupt-disabled wake-up and timer code, and reactors 11% in waking them.
