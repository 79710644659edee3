# Without batteries, failovers beside a restore stop writes for seconds

Found by an independent model that tested under load. Its scenario is this one, with `no_battery = true`:

```sh
dyad lab benchmark --shared-cpus --scale 0.02 --no-fill --cycles 2 --event-duration 8s \
  --events none,swap,hang,cold-restart,drain --workload restore-sequential --print-scenario
```

**Causes and fixes.** One shard's journal pool filled, as [in a drain](drain-starves-large-writes.md), for four more reasons.

1. A restore on another shard took 80% of the drives. The destage budget now also applies while any pool is over half full.
2. After a failback, only the new owner's destage frees the previous owner's segments, and it did not know that they were scarce.
   Mirror protocol 4 has a flag for that.
3. Pools over half full had equal precedence, and one reached 74 of 77 segments. Those over three quarters now go first.
4. A volume with a backlog kept its shard's destage turn: its batch closed by age, and the next opened before the scheduler looked.
   The other volumes then pinned their segments. A closed batch now ends the turn. A simulator test of the third fix showed this.

Longest waits of one run each, on a busy 32-core VM:

| Build | Small | Large |
|---|---|---|
| Before | 9,814 ms | 10,574 ms |
| [Overdue writes](large-write-starves-in-full-cache.md) | 4,780 ms | 5,310 ms |
| Also the drain's fixes | 7,339 ms | 5,985 ms |
| Also 1 and 2 | 310 ms | 450 ms |
| Rejected instead of 1: only overdue large writes start | 368 ms | 899 ms |
| Also 3 | 301 ms | 435 ms |
| Also 4 | 298 ms | 649 ms |

Shards with less pressure first got 100 ms of each 500 ms. On slow drives, the windows that they submitted in it took all the
bandwidth. They now get 300 ms of each 2 s.

**Tests.** `NewOwnerFirstFreesTheFullestPoolOfThePreviousOwner` and `BusyVolumeDoesNotKeepTheTurnOfItsShard` failed without their fix.
`LeavesTwoThirdsOfTheDrivesToTheDestageOfAScarceJournalPool` checks the first. No test separates the third.

**Cost.** With no fault, the restore fell from 6 to 4 MB/s once a pool was over half full, on drives of 20 MB/s.
