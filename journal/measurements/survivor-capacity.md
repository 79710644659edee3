# What limits a survivor at format level 4

The aim is 600,000 op/s on six cores, which is 10 us for each operation. The runs are on a 32-core VM (AMD EPYC), with
`dyad lab benchmark --scale 0.25 --hosts 60 --cores 6 --rate RATE --events crash --cycles 1 --solo-duration 4s --no-fill`.

## Where the time goes

This is one profile of f1cb30f9 at 322,000 op/s, beside other work. All six threads were always busy, and the enclosure used three cores.

| Share of the CPU time, % | All threads | The hottest shard | The coolest profiled |
|---|---|---|---|
| Kernel sends, with loopback delivery and wake-ups | 36 | 25 | 41 |
| Kernel receives and `io_uring_enter` | 10 | 6 | 13 |
| ISA-L: CRC32C, CRC-64 and parity | 10 | 16 | 7 |
| Copies | 9 | 11 | 7 |
| AES-XTS | 5 | 7 | 4 |
| Everything else, in which no function has over 3.3% | 30 | 35 | 28 |

**The last requests are those of the hottest shard.** Under Zipf 0.99 it has about 28% of the load, by calculation, so 600,000 op/s leave it 5.9 us for each, and it needs about 11.
The other threads look as busy only because their batches are smaller.

By the costs of the primitives, a journaled write needs about 5.8 us there without any host connection, and a cached read 2.5. With 4 to 6 us of the front end's on the other threads,
this design's limit is an estimated 450,000 to 500,000 op/s. More needs the journal's encryption and parity on other cores, or more shards than cores.

## Changes

These two runs of each build alternated on an idle VM. **They measure both changes together,** and everything else between the two commits.

| | f1cb30f9 | [XXH3](../decisions/store-interfaces-and-stripes.md#stripes), and connections that leave a thread with a backlog |
|---|---|---|
| Completed op/s, of 450,000 | 161,000; 309,000 | 350,000; 340,000 |
| Completed op/s, of 350,000 | 274,000; 326,000 | 334,000; 342,000 |
| Longest wait at 350,000, ms | 1,808; 1,020 | 602; 565 |

In the first run, the enclosure spent five cores in the kernel, as it does when the VM supplies new pages slowly. So the gain is about 5 to 10%.

The balancer used CPU time, which showed no gap between the threads. It now adds half the time of long loop iterations. Pacing the iterations would also have shown the gap,
but it adds latency to closed loops, and was not built.

## The cold restart's longest waits were reads

In two cold restarts at full size, the lone controller served after 650 ms, at 280,000 op/s. The longest waits, 1,370 ms, were all reads of quiet volumes. They took 4 to 6 attempts and 750 ms in the array,
while the writes issued beside them took under 250 ms. The drive queue has a share for each partition, and its volumes took the room in a fixed order.

The oldest read now goes first. In `ReadStarvation.VolumesOfOnePartitionShareTheDriveQueue`, the longest read fell from the whole 700 ms of the test to 50 ms.
A wrong guess was that the journal's commands fill that queue: no simulated flood of writes delayed a read by over 2 ms. Admission into a full cache, the earlier suspect, did not show either.

## The hang

In the 200 ms after the takeover, the survivor completed only 75,000 to 200,000 op/s, with all its threads busy, and retried commands completed throughout. Page faults took 11% of the threads' time.
Both runs were on VMs whose CPUs waited for the hypervisor, 17 and 215 s, and one cycle of the first waited 3.4 s. **The cause is not established.**
