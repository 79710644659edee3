# A large write starves in a full cache

Found by an independent model that tested the log. Beside 4 KiB writes that kept the cache full, one write of 64 KiB was incomplete after 20 s.

**Cause.** A large write needed a floor of free frames before its guaranteed share counted, and small writes kept the cache below that floor.
Priority ordered only the requests whose budgets allowed them, so age did not help. The limit of 75% of a journal pool had the same mistake.

**Fix.** A bulk write with a priority of 400 ms is overdue. It passes the floor, the cache budget and the pool's limit. If a large one
still lacks frames, it claims them: later bulk writes of every shard wait, and small writes get half of destage. The claim lasts 150 ms
beyond the write's last attempt, so it covers a host's retry.

Two options were rejected by reasoning. With age instead of priority, a whole deep queue would be overdue and take the frames of small writes.
Stopping small writes during a claim would pause them for over 1 s for a write of 4 MiB at 3 MB/s.

**Tests.** `WriteStarvation` checks the waits of large, saturating and small writes in 12 simulated combinations. Nine failed without
the fix, as did four tests of `AdmissionPolicy`. The original case passes.

**Cost.** Overdue writes can use the floor, so a volume that stalls at that moment may leave the others too few frames for their largest writes.

**Open.** In solo at format level 2, on simulated drives of 8 MiB/s that 64 write-throughs saturate, a started write of 512 KiB took over 250 ms.
A host with that I/O timeout reset its path in every attempt, for over 2 s. The solo combinations therefore give that host 500 ms.
