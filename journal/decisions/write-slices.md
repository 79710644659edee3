# Slices of large writes, and the turn of a retry

**Problems.** A small write waits for the whole large write ahead of it in its volume's log. With no battery, the audit's
`kill_beside_bulk_writes` stalls the large writes of hosts with a 250 ms timeout for 30 s.

**Slices.** Beside small requests, a large write gets its LSNs 64 KiB at a time. The first slice pays all budgets, and the others
need only the window. A write that fails between slices is answered `busy`. A write-through stays whole.

One run of the `restore` workload on a 32-core VM, at level 3 in memory, with 192 MiB volumes and a full cache:

| Event | Small p99 | Longest small wait | Longest large wait | Large writes |
|---|---|---|---|---|
| No fault | 4.3 ms | 20 ms | 44 ms | 1,570 MB/s |
| Crash | 537 ms | 1,132 ms | 1,652 ms | 196 MB/s |
| Swap | 394 ms | 937 ms | 5,352 ms | 710 MB/s |

The swap exceeds the pause limit. Level 3 was not measured without slices, so their effect is unknown. The p99 of all requests is
2 ms for about 1.5 s after the crash, and rises only then. The likely cause is the journal pool: nothing in it can be reclaimed until
the inherited dirty data is destaged, large writes stop when it is 75% full, and small ones fill the rest. That guess was only partly right: see [pool-capacity.md](pool-capacity.md).

**The stall.** The first guess was that a write loses its place in the drive window during a liveness proof. Reserving that place
did not end the stall, and neither did a limit on the priority that a volume's own backlog gives. The audit's record shows each
attempt expiring after 150 ms. `RetrySeniority` recognized a retry by its data, and the audit's hosts send other data in each
attempt, so no retry became older than the restore's writes. It now also keeps an entry without the data. The audit has not been
repeated with that change.
