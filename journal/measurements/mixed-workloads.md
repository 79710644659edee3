# Ten mixed workloads at full size

`benchmarks/mixed_workloads.py` at commit c2b595ae, at format level 4, on 32-core VMs with six cores a node. Each cell is one run. The workloads were written before any of them ran. The scheduler was
changed between the first runs and these, with the first runs' results at hand, so these are no longer unseen.

The rates are full size: 50,000 to 130,000 op/s in an open loop, beside bulk traffic, on drives of 1.2 GB/s in memory. The data is not: the cache has 4 GB and the volumes 7.5 GiB, so that a run fits into 64 GiB.
That the loads are below 80% of the capacity is calculated for the drives, and not measured.

## Result

No run lost data or had a host error, and in none was one core saturated while others idled before the first fault. **Every run misses at least one target.** Times are in ms.

| Workload | Battery | Longest small wait, and its event | Most beyond a takeover or handover | After the double kill; its boot | Longest wait | Small p99; alone | Bulk's share; MB/s | Busiest; idlest thread, % | Cause: small; large |
|---|---|---|---|---|---|---|---|---|---|
| backup-window | Yes | 238, crash | 228 | 1,026; 642 | 1,821 | 8.8; 1.0 | 17%\*; 4,173 | 95; 76 | cpu; small_requests |
| bursts | Yes | 725, rejoin | 725 | 972; 663 | 2,516 | 9.0; 0.7 | 96%; 1,037 | 54; 40 | drives; transfer |
| discards | Yes | 283, upgrade | 273 | 932; 636 | 1,078 | 5.5; 1.4 | 100%; 1,601 | 73; 58 | cpu; transfer |
| hot-controller | Yes | 257, hang | 160 | 1,009; 643 | 1,693 | 7.4; 0.9 | 94%; 1,259 | 80; 42 | cpu; transfer |
| hot-shard | Yes | 560, rejoin | 560 | 1,006; 640 | 1,646 | 8.2; 0.5 | 95%; 1,710 | 83; 55 | cpu; small_requests |
| log-appends | Yes | **1,885**, swap | **1,885** | **1,578**; 650 | 1,885 | 8.9; 0.4 | 98%; 2,790 | 80; 65 | cpu; drives |
| misaligned | Yes | 192, hang | 171 | 828; 632 | 1,442 | 10.7; 0.4 | 82%; 1,642 | 68; 58 | cpu; transfer |
| moving-hot-set | Yes | 704, rejoin | 704 | 1,247; 758 | **3,304** | 6.9; 0.9 | 100%; 2,986 | 86; 68 | mirror_link; transfer |
| restore-storm | Yes | 356, hang | 233 | 827; 633 | 2,436 | **12.7; 0.4** | 99%; 1,780 | 94; 61 | cpu; drives |
| sector-writes | Yes | 189, upgrade | 180 | 767; 646 | 790 | 4.7; 0.4 | 99%; 1,237 | 59; 39 | cpu; transfer |
| backup-window | No | 311, upgrade | 288 | 826; 271 | 1,422 | 8.5; 4.5 | 100%; 2,347 | 96; 83 | cpu; small_requests |
| bursts | No | 445, swap | 445 | 722; 357 | 859 | 65.0; 6.2 | 100%; 362 | 63; 49 | cpu; transfer |
| discards | No | 283, upgrade | 268 | 617; 379 | 876 | 6.4; 4.7 | 100%; 424 | 79; 62 | cpu; transfer |
| hot-controller | No | 385, upgrade | 369 | 755; 371 | 843 | 7.6; 4.8 | 100%; 346 | 78; 61 | drives; transfer |
| hot-shard | No | 499, upgrade | 487 | 716; 380 | 716 | 8.1; 4.8 | 97%; 1,703 | 86; 71 | drives; small_requests |
| log-appends | No | 380, upgrade | 365 | 1,045; 377 | 1,045 | 13.6; 8.5 | 98%; 558 | 76; 56 | drives; drives |
| misaligned | No | 391, upgrade | 381 | 627; 382 | 1,272 | 6.7; 4.6 | 100%; 472 | 67; 58 | drives; transfer |
| moving-hot-set | No | 354, upgrade | 337 | 609; 346 | 967 | 8.7; 5.4 | 100%; 471 | 82; 61 | drives; transfer |
| restore-storm | No | 433, upgrade | 408 | 639; 383 | 1,650 | 18.1; 5.1 | 99%; 500 | 71; 65 | cpu; drives |
| sector-writes | No | 510, upgrade | 477 | 557; 360 | 1,349 | 23.6; 5.9 | **36%**; 110 | 58; 41 | drives; transfer |

\* Its bulk writes overwrite each other in the cache, so the drives are not their limit.

The runs with a battery lost at most 5% of their CPU time to the VM's host. Those without were on another VM: it lost 6% in the last three rows, and under 1% in the others.
Three workloads without a battery also ran on the first VM, with worse p99 and shares: 67 ms and 34% (backup-window), 180 ms and 68% (bursts), and 19 ms and 70% (discards). That difference is not diagnosed.
`hot-controller` without a battery counted five takeovers, where the faults explain four. Its log was not kept.

## Against the targets

| Target | Worst run | Runs that meet it |
|---|---|---|
| Small requests: the event's pause plus 100 ms | 1,885 ms | 0 of 20 |
| Any request: 500 ms | 3,304 ms | 0 of 20 |
| Small p99: twice that alone | About 30 times | 7 of 20, all without a battery |
| No wait exceeds an outage by over 1 s | Small ones: 928 ms beyond the boot | 20 of 20 for small requests. Large ones waited up to 1.5 s after the restart without a battery, and up to 2.8 s with one |
| Bulk: 80% of what is left | 36% | 18 of 20 |

The first row is too strict for an upgrade, whose pause includes the enclosure's restart, which the script cannot subtract. Without the upgrade, the hang and the failbacks, small requests waited under 100 ms
before the double kill in six of the ten runs without a battery.

## Why the last ones were last

- **Logs at depth 1, in solo beside restores.** Almost nothing waits at the array, so the cause column says `cpu`. The drives are at their cap, and a log falls behind in its host once its commits take over 6.7 ms.
  Bulk writes kept 270 to 450 MB/s meanwhile: the array cannot see a backlog that stays in a host.
- **Large writes after a crash with a battery.** The survivor journals new writes and destages 2 GB of single copies at once. Throttled writes hold their connection's buffers, and later ones wait for those (`transfer`).
- **The p99 with a battery.** Alone it is 0.4 to 1.4 ms. Beside 1 to 4 GB/s of bulk traffic it is 5 to 13 ms. Where that time goes is not measured.

## Earlier runs

| Commit | VM | Longest small wait before the double kill | Longest wait |
|---|---|---|---|
| c40eda52, before the scheduler paced writes by their wait and deferred bulk for slow reads | It lost 3 to 39% of its CPU time | 2,846 ms in backup-window: small reads fell behind the backups. 1,766 in log-appends, 1,367 in bursts without a battery, and 1,249 in hot-shard | 7,205 and 6,159 ms in restore-storm, and 4,208 in moving-hot-set |
| The same, on a VM that lost about 30% | Four runs, and then it was replaced | 4,934 ms in backup-window, before its upgrade | 6,191 ms |

The VMs differ, so the improvement is not all the scheduler's. The first version of the scenarios filled the cache with `fill-cache`. That step exceeds the capacity on purpose, and its backlog then counted against the
workload, so the bulk traffic now fills the cache by itself, as far as it can.
