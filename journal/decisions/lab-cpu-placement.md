# The lab's CPUs and the link proxy's limit

**Problem.** A lab sized itself from the machine and pinned from CPU 0, even under `taskset`. The link proxy had one thread for
each link, and a run did not say when that thread was the limit. The throughput benchmark began during the pool's preallocation.

**Placement.** `first_cpu` stays an absolute CPU number. An index into the mask would change a documented key, and a list would be
a new key, which 1.3.0 refuses when a lab boots it. The lab therefore searches its mask for three consecutive ranges, and shares all CPUs if there are none.
`lab.toml` records the mask, since `lab fault` may run under another one. io_uring's workers were suspected of escaping the mask, but on
Linux 7.3 they stayed inside it.

**Proxy.** Each link has up to four threads, on all CPUs that no reactor owns. Links share no thread, so host traffic cannot queue ahead of
heartbeats. A thread counts as saturated by its running time plus its run queue wait: on a busy machine, running time alone hides a starved proxy.

Runs of 3.5 s at an offered 150,000 op/s, on 8 shared CPUs of a 32-core VM with a load average of 15 to 27, with `cores = 2` and two
threads for each link:

| Hosts | Proxy | Busiest thread: running + waiting | p99 |
|---|---|---|---|
| 8 | No | | 9 ms, 6 ms |
| 8 | Yes | 36 + 49%, 31 + 51%, 25 + 63%, 33 + 58% | 747, 705, 570, 415 ms |
| 60 | Yes | 29 + 64% | 2,147 ms |

The first threshold, 90%, was a wrong guess: it missed three of these five runs, so it is 70%. The proxy lacked CPUs, not threads.
One connection at depth 128 passed 122,000 op/s (worst of two: 119,000). Whether the proxy carries the reference load on 32 idle CPUs
is not measured, and neither is the gain over one thread.

**Preallocation.** Waiting for the drive files to reach a size would repeat the allocator's rules for shards, levels and free space in the
benchmark. The controller exports `dyad_preallocating_shards` instead.
