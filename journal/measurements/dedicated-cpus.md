# The first runs at full scale

2027-01-08, on 32-core VMs (AMD EPYC, Linux 7.3). Each row or run below was made once, and the VMs differed in noise.

**The first run collapsed:** 13 false takeovers and waits of 38 s. Shards did not answer for 200 ms, the limit at the
time, and each takeover added load. Half of the CPUs were idle; a profile showed wake-ups as the largest cost. A shard
now gets 800 ms. Heartbeats, on a thread with a higher priority, still get 200 ms.

**Binding and polling.** 60 hosts, 150,000 op/s, no fault, 4 s, one host's figures:

| Cores | Backend | Bound to CPUs | Polls 300 us | p50 | p99 |
|---|---|---|---|---|---|
| 4 | epoll | no | no | 1.20 ms | 7.47 ms |
| 4 | io_uring | no | no | 0.75 ms | 3.60 ms |
| 4 | io_uring | yes | no | 0.50 ms | 2.16 ms |
| 4 | io_uring | no | yes | 0.33 ms | 1.51 ms |
| 4 | io_uring | yes | yes | 0.30 ms | 0.81 ms |
| 4 | epoll | yes | yes | 0.31 ms | 1.15 ms |
| 6 | epoll | yes | yes | 0.28 ms | 0.78 ms |
| 2 | epoll | yes | no | 1.62 ms | 4.13 ms |

`--dedicated-cpus` does both. It costs the polling CPUs, and two labs would choose the same ones, so it was an option.
It later became the default, with CPUs claimed at run time ([longest-wait.md](longest-wait.md)).

**The second collapse.** With 4 cores per controller, some upgrades fell to 5,000 op/s for seconds, with waits of 16 s
and about 170 path resets per host. The enclosure spent 30 to 60% of a core on the first touch of journal pages. The
likely cause: writes with LSNs queued past the hosts' timeout, and their retries joined the same queue. Host requests
may now queue only 384 drive commands per shard. The next run, with that bound and the default of 6 cores, had no
collapse. The two changes were not separated, and 4 cores have not been rerun at this load.

Wrong guesses on the way: a storm of `busy` retries (commands barely outnumbered operations), and deep queues by
themselves (12,000 closed-loop requests ran at about 430,000 op/s, in solo too).
