# A quiet volume beside a flood

**Problem.** With the cache reserve, the simulator showed no slowdown, but a real array raised the quiet volume's p99 by up to
6 x. A flooded volume waits for space with its whole queue. Each checkpoint then frees hundreds of frames, and 0.5 to 2 MiB were
admitted in one loop iteration. The quiet volume waited behind that burst on the owner's core, on the mirror link and on the
partner's core. The completions made the host send the next burst, which also delayed every connection on the receiving core.

**Options.** The quiet volume's p99 in ms, in two runs of 1 s on the flooded core and two on the other core. There were two
dedicated cores per controller, a 512 MiB cache and drives at 500 MB/s.

| Uncommitted records per volume | Alone | 4 KiB x 128 | Its op/s | 256 KiB x 8 | Its op/s |
|---|---|---|---|---|---|
| No window | 0.37 to 0.52 | 2.16, 0.95; 0.36, 0.48 | 126,000 | 2.23, 2.69; 0.35, 2.59 | 1,860 |
| 32 | 0.30 to 0.37 | 0.86, 0.76; 0.70, 0.54 | 127,000 | 0.51, 0.51; 0.52, 0.38 | 1,810 |
| **16** | 0.40 to 0.48 | 0.53, 0.61; 0.54, 0.48 | 127,000 | 0.62, 0.68; 0.58, 0.50 | 1,780 |
| 16, drives at 250 MB/s | 0.35 to 0.46 | 0.66, 0.48; 0.50, 0.42 | 60,000 | 0.54, 0.56; 0.39, 0.44 | 840 |
| 16, drives at 800 MB/s | 0.44 to 0.50, and one 6.82 | 1.28, 1.29; 1.15, 1.10 | 160,000 | 1.18, 0.86; 0.97, 0.78 | 2,940 |
| 16, no cap | 0.40 to 0.58 | 3.60, 5.77; 1.51, 0.50 | 129,000 | 1.82, 1.62; 0.44, 0.45 | 2,270 |

The op/s figures subtract an estimate of the quiet volume's writes, and are uncertain by about 100.

The window applies only while the cache is nearly full, where the drives set the rate. Without a cap, and for 4 KiB at 800 MB/s,
the cache stayed half full: the flood saturates its core instead, and the window never applies. Applying it to any volume that
holds much of the cache would cover that, but would cap such a volume at 16 records per mirror round trip, or 32,000 op/s at
0.5 ms. That was not built. A volume limit makes the same trade explicitly.

**A second cause, found by the new test.** A shard checks the cache's usage at each tick. A flood could use the whole reserve
between two ticks, and then keep it, since it may replace all that it destages. The simulator showed 13 x. A volume now gives up
an eighth of what it destages until half the reserve is free: 1.1 x. Blocking it until then would stall it for 0.3 s with an
8 GiB cache and drives at 250 MB/s.

**Failed measurements.** The first four series were noise, and they included every run with smaller destage batches.

- The lab binds reactors to the machine's first CPUs whatever `taskset` says, and another array was using those.
- An idle CPU of this VM was slow to wake: the p99 alone was 0.7 to 1.1 ms, which would have flattered the ratio.
- Spinning processes under `SCHED_IDLE` kept the CPUs awake, but got 3 ms slices from their own autogroups. The table's runs
  have spinners that call `sched_yield`.
