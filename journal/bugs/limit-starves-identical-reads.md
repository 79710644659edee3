# Reads of one block starved on a limited volume

Found by an independent model that tested the clients.

**Symptom.** With 32 iSCSI reads of one block outstanding at 50 IOPS, the longest waited 10 s. It now waits 0.7 s.

**Cause.** `RetrySeniority` recognizes a retry by its range and data. Identical requests shared one entry, so all but one were queued last after each expiry.

**Fix.** An iSCSI command or a forwarded request that has waited 150 ms carries its own age, and needs no entry.

**Test.** `LimitedVolume.IdenticalReadsKeepTheirTurns`.

**Cost and limits.** Such a command loses its turn if its host repeats it after BUSY, or on a path to the other controller.
Identical commands that an NVMe host itself repeats after status 0x300 still share an entry (from reading).
