# Drive faults beside the reference load

`benchmarks/drive_faults.py --scale 0.2 -- --cores 2 --shared-cpus`: 30,000 op/s, 4.9 GB of volumes, drives in memory that write 240 MB/s. Other programs kept the 32-core VM's load average
at 30 to 58, and the healthy p99 varied tenfold. No run was on an idle machine, at full size or with the `aged` profile.

| p99 / longest wait, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Healthy | 5.2 / 11 | 6.0 / 17 | 5.8 / 14 |
| A drive slows | 5.9 / 19 | 4.7 / 16 | 7.6 / 30 |
| It stays slow | 8.5 / 24 | 6.3 / 15 | 5.2 / 11 |
| A drive hangs | 10.8 / 20 | 12.1 / 32 | 5.7 / 17 |
| A drive fails | 9.8 / 17 | 8.0 / 15 | 7.0 / 12 |
| Two have failed | 10.0 / 23 | 5.1 / 10 | 5.1 / 11 |
| Rebuild | 17.3 / 39 | 14.7 / 44 | 11.0 / 22 |

## The rebuild's rate

It writes about 270 MB, and reads ten times that. The times include the command's start and the reports, and the largest of the four partitions ends last.

| | Under load, MB/s | p99 with it / healthy, ms | Idle, MB/s |
|---|---|---|---|
| Each page copied, decoded and compared by itself (the runs above) | 109, 111, 109 | As above | 123, 147, 109 |
| Whole columns verified in place, and parity only where it is needed (kept) | 158, 147 | 4.8 / 5.6, 4.5 / 1.4 | 144, 136 |
| The same, with 2 segments of a partition at a time instead of 8 | 69 | 23.6 / 14.9 | 116 |
| With 1 | 86 | 14.7 / 6.2 | 101 |

The load average was about 30 in the second row, and 40 to 58 in the others, so the gain is not established. Fewer segments cost rate, and showed no better p99.

The rate under load equals the idle one, so the scheduler's share did not apply: it does only while a request waits for a budget, and these requests only compete for the I/O threads.
Pacing by the threads' delay is the next step.

## A wrong guess

A hung drive beside a full cache had made writes wait 1.1 to 1.7 s, which was taken for slow detection. Writes timed out after 0.2 s. The same scenario without any fault waits 923 ms,
with a hung drive 1,001 ms, a failed one 1,200 ms and a slow one 794 ms (one run each).

## What limits the idle rebuild

A lab with 8 GiB of data in memory, and drives capped at 240 MB/s. Each run is `dyad drive fail N --wait`, and writes 450 to 495 MB. The VM's load average was 47 to 83.

| | Share of the cap | The enclosure's CPU time, s |
|---|---|---|
| `--cores 2` | 58, 59, 67%, and in another lab 59, 63, 67% | 4.5, 5.4, 5.1 |
| `--cores 4` | 84, 81, 88% | |
| `--cores 2`, with a cap of 100 MB/s | 96% | |
| `--cores 2`, with output buffers of up to 16 MiB pooled (not kept) | 65, 64, 70% | 4.6, 4.8, 4.9 |
| `--cores 2`, with 3 segments of a partition at a time (not kept) | 63, 66, 67% | 4.6, 4.9, 4.9 |

So pacing is not the limit. 80% of the cap needs 1.9 GB/s of reads, and the enclosure's two threads supplied about 1.5 GB/s. They copy each byte from the tmpfs, into the connection's output, again when that buffer
grows, and into the socket. Copies were about 45% of one thread's samples. The guess that buffer growth mattered was wrong: neither variant changed the CPU time. Reading straight into the output would save one copy.

## The usable share

Deducting one region for each of 12 partitions gave 62.3% at 1 TiB. Those regions now come out of the 20% of slack, up to 2.5% of a drive, which gives 63.7%. It is a change of accounting, and frees nothing: if every
partition strands a whole region, a full pool's segments are 82% live instead of 80%. The collector's cost at that fill was not measured.
