# A rollback with an overfilled cache exceeded the pause limit

**Fixed** by a bounded wait before the evacuation. No data was at risk.

**Found by** CI's run of `scenarios/demo.toml` on all CPUs of a 32-core VM, at b7402f8f: 51 writes waited over 1 s in the rollback, the longest 1,252 ms.
Other labs ran beside it under `nice`.

## What is known

- `fill-cache` aims at 97%, but adds 36 MB/s to a cache of 160 MB until a report shows that. It ends at 97.6 to 99.5%, with 1.3.0 too.
  Without a rollback, five fills gave waits of up to 83 ms with 1.3.0, and 28 ms with the third variant below.
- The rollback begins at once. Dirty data then stays level for about 300 ms, and writes wait for cache space.
- In the failed run, the backlog still existed 0.7 s later, when the controller with 1.3.0 got every volume. The drives had 20 MB/s.
- The upgrade in the same scenario waited at most 11 ms in ten runs. Why it differs is not established.

## Attempts

The rollback's longest wait, in ms. No variant clearly helped, and each failed scheduler tests, so none was kept.

| Guess | Change | Runs |
|---|---|---|
| | None | 374, 7, 19, 230, 171, 91, 340 |
| Ordinary hosts count as excess, and that tier is paced too early | Its level at 1.75% free instead of 3.25% | 9, 10, 207, 13, 16 |
| The same | 1.5%, and large writes keep a sixteenth while excess writes wait | 11, 277, 14, 58, 7, 253 |
| The same | No host is ahead of its share below 2 MiB/s on a shard | 234, 220, 240, 12 |

The third variant rules the guess out as the only cause, since no host of this load writes that much.

## The fix

Destage frees nothing for about 300 ms while volumes move, in which the load writes 1.4% of this cache. So no order of requests helps if less is free. An upgrade stages its image first,
which probably lets the cache drain. `precheck` now waits up to 2 s while the cache is over 95% full.

| Version | The rollback's longest wait, in ms |
|---|---|
| [The second scheduler](../decisions/scheduler.md#the-second-version), which charges no overwrites | 40, 138, 48, 105 |
| With the wait | 34, 20, 18, and on a VM whose tasks waited for a CPU 39 to 75% of the time 21, 123, 49, 15, 130 |

An upgrade that 1.3.0 drives still begins at once, and waited up to 313 ms. So does `dyad controller drain`.
