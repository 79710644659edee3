# PostgreSQL through drive failures and a controller swap

Before format level 4, one failed drive stopped PostgreSQL within 2 s. `make test-database` runs Debian's PostgreSQL 15 with data checksums on ext4, in a Linux 6.1 guest with two emulated CPUs. pgbench has two clients and
5,000 accounts. The array has a cache of 16 MiB, and 512 MiB of other data.

1. The drives are capped at 1 MB/s. One is removed, and another hangs. The array fails both by itself.
2. The database's controller is killed, and replaced by a blank one. The test asserts that the rebuild is still running.
3. The cap ends. After the rebuild, two more drives are removed.
4. PostgreSQL is stopped as in a crash, and the file system is mounted again.

The test then checks that the history has every committed transaction, and that the balances equal its sum. It runs `pg_amcheck --heapallindexed`, `pg_checksums --check` and a scrub, and searches the kernel's log for I/O errors.

| Initiator | Transactions, in two runs | Failed | Checks | Duration, s |
|---|---|---|---|---|
| NVMe/TCP | 194, 252 | 0 | All passed | 78, 87 |
| open-iscsi with dm-multipath | 368, 248 | 0 | All passed | 106, 116 |

It is a test of correctness under a light load. With emulated CPUs, the cap and a load average of 50 to 80 on the 32-core VM, the mean latency was 0.1 to 0.8 s, and 7 and 15 s in an earlier pair of runs, which
passed the same checks of the database. Nothing separates the array's part of that. The test takes over a minute, so CI omits it.
