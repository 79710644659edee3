# Asynchronous drive I/O

Release 1.2.0 wrote drives through the page cache, on its reactors, and made a FUA write durable with `fdatasync` of every
drive that its connection had changed. So a journal write waited for all of destage's dirty pages. Fencing and the order of
overlapping writes relied on each write having finished when its call returned.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Order across connections | One queue for each drive, with a lock that is held only for a scan of a vector | A queue for each connection: a 512-byte write to a device with 4 KiB sectors is a read-modify-write, which must exclude the other connections |
| The ring journal rewrites its descriptor sector for each batch | Queued writes of one range merge | Serial FUA writes, up to 16 for one sector |
| tmpfs | The same queue, with the transfer on the reactor and no copy | Keeping the range mutexes as a second path |
| Number of drives | The enclosure places the 24 drives on 1 to 24 devices | A variable stripe width, which changes every address computation and the rollback. The cost is unused space unless the count divides 24 |
| A full file system | A reserve file, which is freed after writes are held | Admitting writes only while free space exceeds the dirty data: overwrites need no space, and would wait needlessly |

## Measurements

One controller alone, a 16 MiB cache, 4 KiB random I/O with 60% writes at depth 32, for 2 s. The 2-core VM was shared with
compilers, and its disk has ext4 with online discard. The enclosures ran alternately.

| Enclosure | Operations in each run | Its CPU time per operation, us |
|---|---|---|
| 1.2.0, tmpfs | 73,319; 68,391; 112,602 | 6.4; 7.3; 4.5 |
| New, tmpfs | 75,930; 133,634; 78,325 | 6.9; 3.5; 5.9 |
| 1.2.0, disk | 14,414; 14,524 | 60; 66 |
| New, disk, worker threads | 16,129; 21,775 | 69; 67 |
| New, disk, io_uring (level 3, before the checksum table and the journal pool) | 24,609; 23,186 | 25; 28 |

On tmpfs, any difference is below the VM's noise.

## Mutations

| Mutation | Result |
|---|---|
| No two operations conflict | 30 of seeds 1 to 100 fail, with lost writes among them |
| A submitted change takes no pin | **Seeds 1 to 400 pass.** A simulated write probably lands before a fence's commit ends. `FencesAfterSubmittedWritesAndRejectsQueuedOnes` asserts the rule, but was not run with this mutation |
