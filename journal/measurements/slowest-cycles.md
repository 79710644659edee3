# The slowest cycles

2027-01-08. Release 1.1.0 met its wait targets in the median, but 19 of 63 upgrades, rollbacks and drains exceeded 20 ms, and
9 of 21 hangs exceeded 250 ms.

## Method

Each burst of slow operations was merged with the nodes' logs and with `perf record -a -g -e cpu-clock`, and read one
millisecond at a time. A gap in a CPU's samples means that the hypervisor did not run it. Call graphs roughly doubled the
waits, so `benchmarks/explain_waits.py` does without them. The VM had 32 cores, and returned free memory to its hypervisor.

## Findings

1. **A hang of 260 ms is a host's timeout.** `dyad-host` checked its paths for silence once, at the takeover's notice. A command
   younger than 62 ms passed that check and then waited for 250 ms. This came from reading the code. A path now stays suspect
   until it answers. No hang has exceeded 200 ms since, in 29 cycles.
2. **A priority inversion in the enclosure.** During fences of 18 and 28 ms, both destage cores slept. In the first, they resumed
   just before a worker reported a deallocation. A journal trim holds a drive's inode lock and a pin on its volume, and the worker
   competes for a CPU with the dying controller. On tmpfs, the reactor now trims. Drives on a disk still use the worker.
3. **The partner learned of an exit late,** 3 to 10 ms after a planned restart. The exit guard resets about 500 sockets in
   descriptor order, once all threads have ended. The links now go first, and a planned restart resets them before it exits.
4. **Three bursts coincided after a handover:** its backlog, 240 reads of the ANA log, and the upgrade's next handover.
5. **A fence waited for a destage core's whole loop iteration,** up to 6 ms.
6. **A collapse of 196 ms.** The hot shard spent half its time in page faults while appending to the mirror link's buffer. An
   iteration sends at most 512 KiB, but admitted any number of writes.
7. **A drained controller left the session** without waiting for its hosts to be notified. It now waits. This was not measured by itself.

## Each change by itself

One binary read a switch for each change from a mapped file, and the switches were drawn at random before each cycle. The table
is a least-squares fit of the logarithm of the longest wait, with standard errors, over two runs.

| Change | 124 upgrades and rollbacks | 62 crashes | Decision |
|---|---|---|---|
| Trim on the reactor (2) | -18 ± 9% | -24 ± 14% | Kept. The slowest fence took 2.4 ms in 20 crashes, and 25 ms in 16 without it |
| Reset the links first (3) | -14 ± 6% | -3 ± 11% | Kept |
| Notify hosts 20 ms after a handover (4) | -13 ± 7% | -8 ± 11% | Kept |
| Start the next handover after 50 ms (4) | +3 ± 7% | +25 ± 11% | Added in ce6f3be, removed in 8443e1a |
| Fence between two commands (5) | 0 ± 7% | +7 ± 11% | Added in ed98a57, removed in 8443e1a |
| Lend a new owner the cache's reserve for 40 ms | +7 ± 9% | -7 ± 13% | The same |
| At most 384 live records in flight (6) | +3 ± 7% | +5 ± 10% | Kept, to bound the buffer. No collapse occurred on either side |

The fourth change does nothing in a crash, so its +25% shows how noisy that column is. With all switches on, the median upgrade
took 10.6 and 8.9 ms in the two runs, and with none 17.6 and 13.6 ms.

The notification delay has costs. A volume move completes 20 ms later. The event log counted the delay as a pause, until the
partner's report got `assigned_generation`. And the [audit](independent-audit.md#release-120) found two optimized controllers beside an
older release.

## Wrong guesses

- That the control threads were busy with ANA logs. The admin queues are on the I/O reactors.
- That finding 5 mattered. It was the clearest one in the profile, but its fix gained nothing without the profiler.
- That writes stall after a handover because the new owner has no checkpoint yet. The same stalls of about 20 ms, of writes only,
  occur at the end of the cache fill, before any event. Backpressure above 99% is the likely cause, and was not confirmed.

## Release 1.2.0

| Median; worst, in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Seconds that the virtual CPUs waited for the hypervisor | 381 | 2 | 2 |
| No fault | 11; 15 | 6; 7 | 6; 8 |
| Upgrade | 11; 19 | 9; 27 | 8; 13 |
| Rollback | 19; 26 | 11; 15 | 11; 21 |
| Drain | 11; 20 | 8; 11 | 8; 9 |
| Crash | 18; 28 | 15; 19 | 12; 23 |
| Hang | 172; 189 | 174; 187 | 165; 193 |
| p99 with no fault | 2.9; 3.8 | 0.70; 0.87 | 0.72; 0.75 |

Each run counted 29 takeovers for 28 failures, with the extra one in a cold restart. The baseline passed all three of its runs
this time. Half of the restarts and handovers of an upgrade and its rollback are still those of 1.1.0.

In three alternating runs against 1.1.0, the median crash fell from 93 to 54 ms with 1,024 volumes, and from 36 to 26 ms with
256 hosts. Their upgrades and rollbacks did not clearly change. Under the profiler, a handover of 512 volumes took transactions
of 7 to 14 ms, and the control threads spent 37% of their time in `malloc` and `free`. With 256 hosts, the hosts' CPUs were
9% idle.

In a plotted swap under uniform writes, on the VM with slow page faults, the replacement took 16 s to join. The survivor had
destaged its single copies by then, so the manual keeps the plot of 1.0.0, which shows a resync. That crash took 44 ms, and the swap 11 ms.

On 2 shared cores, `make benchmark` gave up to 183 ms for upgrades, rollbacks and drains, and up to 113 ms for the cache fill
alone. Its drains took up to 149 ms before these changes. This scale was not profiled.
