# Predicting whether one controller can carry the load

`upgrade check` must warn before an upgrade overloads the controller that stays. Release 1.0.0 warns if the two controllers'
CPU utilizations add up to over 150%. That was an estimate, on the guess that a solo controller saves the cost of mirroring.

## Measurement

```sh
benchmarks/solo_capacity.py --cores 4 60-hosts 4-hosts writes writes-64k one-volume
```

It offers open-loop load at rates that rise in steps of up to 50%, to both controllers and with one drained. A rate counts
as carried if the solo p99 stays under 100 ms. These are single runs on a 32-core AMD EPYC VM, most of them two at a time
and beside other tests, with uncapped drives in memory. Requests are 4 KiB with 60% writes unless the name says otherwise. Rates are in 1,000 op/s.

| Workload | Cores | Highest carried | Lowest not carried | Utilizations there | Old rule warns from | New rule warns from |
|---|---|---|---|---|---|---|
| `60-hosts` | 1 | 75 | 100 | 185% | 37.5 | 75 |
| `4-hosts` | 1 | 75 | 100 | 182% | 50 | 75 |
| `reads` | 1 | 225 | 300 | 199% | 75 | 112.5 |
| `writes` | 1 | 120 | 150 | 190% | 60 | 60 |
| `writes-64k` | 1 | 9 | 12 | 139% | **15** | 6 |
| `one-volume` | 1 | 150 | 200 | 132% | **never** | 75 |
| `60-hosts` | 4 | 200 | 300 | 177% | 200 | 300 |
| `4-hosts` | 4 | 300 | 400 | 168% | 400 | 300 |
| `writes` | 4 | 180 | 240 | 148% | **360** | 240 |
| `writes-64k` | 4 | 18 | 24 | 83% | **never** | 24 |
| `one-volume` | 4 | 150 | 200 | 49% | **never** | **never** |

Bold is too late. The last two columns apply each rule to the measured rates and process CPU times. The real check ran at
every step too. With one core it had the old rule, and warned at the same step or one later, since its average had not
converged in 8 s. With four it had a first version of the new rule, and warned exactly where that predicts.

## Findings

- **The guess was wrong.** With one core, a solo controller carries a quarter to three quarters of what the pair does. The
  journal and write-through cost it more than the mirror did.
- **No threshold on utilization separates the cases.** One load was carried at 200%, and another was not at 83%. Batches
  grow with the load, so a thread is 90% busy at a quarter of its capacity.

## The rule

The check now estimates the solo cost from the request rates: 3 us per request, 0.25 ns per byte read and 1.4 ns per byte
written, fitted to the one-core rows. It warns above 0.45 cores per shard. The constants belong to this CPU, so the
utilizations must also add up to 75%, which keeps a much faster machine from warning while it is mostly idle.

The first version had 0.55 and 125%, and missed nothing with one core. The four-core runs were its test, and it warned too
late in four of the five. The final limits are fitted to all rows, so no independent run has tested them.

One busy volume on several cores has [a rule of its own](../bugs/load-check-misses-hot-volume.md). The check knows nothing about the
drives' bandwidth, and will warn late on a much slower CPU. Only a drain measures those.
