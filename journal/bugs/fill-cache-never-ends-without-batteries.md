# Without batteries, the benchmark never filled its cache

Found by `dyad lab benchmark --scale 1 --no-battery` with the workloads `restore` and `logs`, on an idle 32-core machine. At 6220d46 its first `fill-cache`
had not ended after 80 s. At 459ba90 it took about 25 s.

## Cause

The fault was the lab's. At 459ba90 the step also ended once dirty data stopped growing. It then came to require 97%, and raised the drives' rate
by what journaling the fill's *requested* rate needs. Destage gets whatever the journal leaves. So if hosts wrote more slowly than they requested, destage kept up with them.

At scale 0.25 on a busy 32-core VM, the cache stayed half dirty, where destage starts, for 45 s. The array served 54,000 to 80,000 op/s, and its longest pause was 403 ms.
The first guesses, the journal pool's reserve and the backlog limit, were wrong.

## Fix

`FillRateRegulator` adjusts the drives' rate every 500 ms, so that dirty data grows by a tenth of it. The step still requires 97%.

A first attempt could lower the rate almost to zero. On the overloaded VM it did: hosts fell to 3,000 op/s, and the cache never filled.
The minimum is now the configured rate, or the rate that journaling the fill needs if that is lower. A machine that cannot outrun destage at that minimum still times out:
`restore` at scale 0.3 with `--cores 1` stayed 72 to 95% dirty for 80 s, until it was stopped.

One run each on that VM, with `--no-battery --cores 2 --shared-cpus --scale 0.25`.

| Workload | First fill | Longest wait in a fill | In any other event | Longest wait of a small request |
|---|---|---|---|---|
| `reference` | 16 s | 33 ms | 32 ms | 33 ms |
| `restore` | 20 s | 296 ms | 240 ms | 75 ms |
| `logs` | 23 s | 9,407 ms | 5,516 ms | 9,407 ms |
| `logs`, with its appends at depth 32 | 13 s | 161 ms | 78 ms | 63 ms |
| `logs --no-fill` | | | 126 ms | 126 ms |

At scale 1 on an idle 32-core VM, the first fill took 25 to 28 s for `reference` (three runs), 14 s for `restore` and 24 s for `logs` (one run each).
All five runs kept every promise ([waits](../../docs/performance.md#format-level-3)).

On that VM's disk, at `--scale 0.14 --data-dir DISK`, one run began its second fill only after 211 s, and was stopped in it at 260 s. With batteries,
the whole run took 66 s. This was not diagnosed.

## What remains

`logs` appends 200 times a second at depth 1, so it falls behind while a commit takes over 5 ms, and a wait includes that backlog. Beside the fill's flood of writes,
the array's 99th percentile was 17 to 28 ms, and its longest pause 196 ms. The backlog then drains in the following events. At scale 0.1 the longest wait was 156 ms.

A smaller window for [flood writes](../../docs/admission.md#budgets) might shorten these commits. It was not tried, since that window's minimum lets the backlog of an open-loop host drain after a takeover.

## Test

`FillRateRegulator.*` in `scenario_test`, on a model of the cache that a fixed rate does not fill.
