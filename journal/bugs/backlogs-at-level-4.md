# Three backlogs at format level 4

All runs are on real processes at `--scale 0.15`, with one core for each controller, on a 32-core VM whose tasks waited for a CPU 13 to 78% of the time.
Bytes are exact, and times only indicative. One cause was a defect, and is fixed. The others remain (KI-48 and KI-96).

## After an outage

Both controllers are down for 2 s, after b has served alone for 3 s with a full cache. Hosts offer 22,500 op/s, with 57 MB/s of small writes, beside restores.
The drives are capped at 151 MB/s. Then a restarts, and 5 s later b is replaced.

### The load is above 80% of a solo controller's capacity

| Drive bytes for each host byte | Journal | Destage | Map and roots | Collection | Total |
|---|---|---|---|---|---|
| Solo | 1.32 to 1.38 | 0.76 to 0.81 | 0.05 | 0 | 2.18 |

So the drives carry 69 MB/s, and the load is 83% of that. Parity alone makes the journal's cost 1.2. The backlog drains faster than the 12 MB/s that this leaves, since the cache
takes the difference: hosts completed 91 MB/s, which is the foreground's 80% of the cap, divided by 1.32. The restores had about 10 MB/s.

### The defect: background loads filled the drive queue

Controller a's cache lacks all that b wrote alone. Its replay reads the descriptors, and each volume then loaded the data with 8 reads in flight. For 96 volumes on one shard that is 768 commands,
and `DriveQueue` starts no host read above 384. So reads expired after 150 ms, at 2,300 retries a second, and occupied the hosts' queue depth until the journal had been loaded.
`dyad_request_wait_seconds_total` did not show it, since a read in `ReadPath` has left the scheduler's queue. The stall grows with the journal's length. At full size, a shard has only 16 of these volumes.

A shard's volumes now divide 32 loads. Each keeps at least one, so that a volume whose loads hang delays no other. A shard with several hundred such volumes can therefore still fill the queue.

| | Before | After |
|---|---|---|
| From the restart until 20,000 op/s complete, one run | 1.3 s | 0.5 s |
| The longest wait, counted from the restart at the earliest. Three pairs of concurrent runs | 4.6, 5.6, 4.0 s | 3.8, 3.3, 2.2 s |
| The longest small wait from the failback on, in those runs | 3.4, 3.5, 0.8 s | 1.2, 0.04, 0.05 s |
| `ColdRestart.*` in `sim_test`: the longest read, on drives of 30 ms | 125 ms | 30 ms |

### What remains

All of those runs still exceed the pause limit of 2 s.

- The longest wait fell by only 0.14 s each second, where the total rate implies 0.6. The probable cause is the hosts' queue depth: six streams of depth 64 get equal parts of 31,000 op/s,
  which is 5,170 for a stream that offers 4,800. It cannot catch up before the others have.
- During the resync, a's only core also serves the requests that b forwards. Small requests then wait for `cpu`, and in the worst traced run hosts completed 56 to 67 MB/s.
- With 25,600 journaled records in 96 volumes of one shard, the simulator reports a callback of 3 ms just after the takeover, against its limit of 1 ms. The replay's slices are bounded only for each volume,
  which is the probable cause. `ColdRestart.*` has about 7,000 records.

## Without batteries

The drives are capped at 180 MB/s. The costs are drive bytes for each host byte, beside the restores and without a fault.

| Workload | Open-loop writes | Their need: the journal alone, and destage at 1.45 | Journal | Destage | Map | Roots | Drives |
|---|---|---|---|---|---|---|---|
| `log-appends` | 32 MB/s | 102 MB/s, 57% | 1.41 | 0.66 | 0.06 | 0.18 | 180 MB/s |
| `restore-storm` | 38 MB/s | 124 MB/s, 69% | 1.62 | 0.78 | 0.08 | 0.17 | 160 to 179 MB/s |

Both are below 80%, and the restores take the rest. The roots' cost is an effect of the scale: drives of 285 MiB have units of 128 KiB, so the two partitions write about 210 roots a second.
With the drives' full size, roots cost 0.03 to 0.06, and bulk writes rose from 39 to 51 MB/s in `log-appends`.

**`log-appends` lacks latency, not bandwidth.** About one small request waits at the array. Each log needs a mean commit below 6.7 ms, and its backlog is in its host, where the scheduler cannot see it.
Journal and roots take 126 of the 144 MB/s that foreground writes get while destage waits, so groups queue. Logs fell up to 1.6 s behind without a fault, and 2.7 s after the double kill.
With the drives' full size they were 0.5 s behind against 1.5 s. An earlier version at full size waited 168 ms without a fault.

**`restore-storm`** waited 0.4 to 1.4 s without a fault, and 1.5 s in the rejoin after the double kill, where destage cost 1.79 and large writes got 20 MB/s. Large requests wait for `drives`, which is their window.
In two runs the 64 KiB writes' longest waits were those of the restores: 395 to 657 ms against 435 to 715. That fits a volume's one queue for large writes, in which they cannot pass a restore's.

### Wrong guesses

- That bulk writes must yield earlier. A backlog begins at 10 ms of queueing on the drives. These are single runs of 10 s without a fault:

  | Threshold | `log-appends`: longest small wait; large MB/s | `restore-storm`: longest large wait; large MB/s |
  |---|---|---|
  | 10 ms | 1,625 ms; 48 to 55 | 838 ms; 47 to 52 |
  | 5 ms | 793 ms; 44 to 62 | 923 ms; 39 to 51 |
  | 3 ms | 1,327 ms; 40 to 53 | 919 ms; 41 to 52 |

  None ends the backlog, so the threshold stays. Pacing large writes below one slice in flight was not tried.
- That the retries after the outage were liveness proofs, which the log names. The bound on the loads ended them.
