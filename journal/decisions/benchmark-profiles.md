# Filling the cache of an aged pool

The benchmark fills the cache before each fault, by slowing the drives to a hundredth of the cache a second and adding a uniform writer.
With `--profile aged` at format level 4, that fill never ended. The store admits a write only against free segments, and in a pool at 90%
those come from the collector, which needs the drives.

| Fill, `aged`, two cores of a busy 32-core VM | Dirty data | Hosts |
|---|---|---|
| Throttled drives, scale 0.02 | 112 of 153 MiB after 11 s, and not full after 50 s | Paused for 7.9 s |
| Drives at their cap, scale 0.05, first cycle | 371 of 381 MiB after 3.6 s | Longest wait 242 ms |
| The same, soon after a crash and failback | It fell from 353 to 317 MiB | Longest wait 3.2 s, and 9.4 s in the drain that followed |

So `aged` uses `saturate-cache`, which leaves the drives at their cap, and ends when the cache is full or stops growing. The report gives the dirty
bytes of each event, so a smaller fill is visible. The waits of the last row were not explained when this was written.
