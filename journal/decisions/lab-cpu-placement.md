# The lab's CPUs and the link proxy's limit

**Problem.** A lab sized itself from the machine and pinned from CPU 0, even under `taskset`. The link proxy had one thread for
each link, and a run did not say when that thread was the limit. The throughput benchmark began during the pool's preallocation.

**Placement.** `first_cpu` stays an absolute CPU number. An index into the mask would change a documented key, and a list would be
a new key, which 1.3.0 refuses when a lab boots it. The lab therefore searches its mask for three consecutive ranges, and shares all CPUs if there are none.
`lab.toml` records the mask, since `lab fault` may run under another one. io_uring's workers were suspected of escaping the mask, but on
Linux 7.3 they stayed inside it.

**Proxy.** Each link has up to four threads, on all CPUs that no reactor owns. Links share no thread, so host traffic cannot queue ahead of
heartbeats. A thread counts as saturated by its running time plus its run queue wait: on a busy machine, running time alone hides a starved proxy.

Single runs on 8 shared CPUs of a 32-core VM with a load average near 60, with 8 hosts, `cores = 1` and two threads for each link:

| Offered op/s | Busiest thread: running | Waiting | Longest host wait |
|---|---|---|---|
| 30,000 | 28% | 50% | 23 ms |
| 150,000 | 21% | 44% | 1,785 ms |

The second run did not sustain its rate, and no proxy thread was saturated. Whether the proxy carries 150,000 op/s on an idle machine
is not measured, and neither is the gain over one thread.

**Preallocation.** Waiting for the drive files to reach a size would repeat the allocator's rules for shards, levels and free space in the
benchmark. The controller exports `dyad_preallocating_shards` instead.
