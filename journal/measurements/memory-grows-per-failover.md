# The survivor's memory grows with failovers (measured, not changed)

Found in [the project's own measurements](round-3-measurements.md): about 20 KiB for each of 280 failovers, with no end seen.

A longer run killed and restarted b, with 96 idle volumes on a busy 32-core VM. This is a's anonymous resident memory:

| Failovers | 1 | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 |
|---|---|---|---|---|---|---|---|---|---|---|
| KiB | 7,500 | 14,244 | 15,964 | 17,436 | 18,016 | 18,276 | 18,372 | 19,764 | 19,800 | 19,856 |

Each cycle adds four events, so the log of 1,024 events is full after 256, and the steady growth ends at about that point. The earlier run stopped just there.
After 500, memory grows by under 1 KiB for each failover, apart from one step of 1.4 MB.

The step may be a new peak of the heap, which is never trimmed. No heap profile was taken, so a small leak is not excluded.
