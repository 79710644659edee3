# The baseline

2027-01-08. Later measurements compare with **c208b3ea95396352b71f7fe6560b32a6458106b3**.

Its run of 20 cycles of each event (seed 4217815790) is in docs/performance.md of release 1.0.0.
Crash, swap, upgrade and rollback kept
every promise. Hangs and double kills did not keep the pause limits, although an earlier run of 3 cycles had passed with
worst waits of 1.1 s and 1.7 s. Three cycles were too few: the outcome is bimodal.

## The slow rejoin

One failed double kill, in seconds from the kill:

| Time | State | op/s | Dirty | Single copy |
|---|---|---|---|---|
| 0.7 | solo | 214,000 | 7.4 GB | 7.4 GB |
| 1.5 | solo | 313,000 | 7.0 GB | 6.9 GB |
| 2.5 | resyncing | 149,000 | 6.5 GB | 1.2 GB |
| 3.9 | resyncing | 69,000 | 6.5 GB | 1.0 GB |
| 5.9 | resyncing | 165,000 | 6.5 GB | 0.5 GB |
| 6.9 | redundant | 150,000 | 6.3 GB | 0 |

I/O resumes in time, but the partner returns before the backlog has drained. Five sixths of the cache resync in under a
second; the rest takes 4 s, while dirty bytes stay constant. Unconfirmed hypothesis: the remainder is the shard with the
busiest volume, whose writes wait for destage while it also journals and resyncs. It has not been profiled. The worst
upgrade (822 ms) and failback (667 ms) have not been examined either. [longest-wait.md](longest-wait.md) has the cause that was
found later.

## An unexplained stall on 2 cores

On earlier code, one run of the `kill-b` scenario completed no write for about 3 s during the rejoin, while the owner's
enclosure updates stayed fast. Compilers were saturating the machine, so CPU starvation is plausible but unproven. The
scenario passed both runs on the final code. The stall may share its cause with the slow rejoin above.
