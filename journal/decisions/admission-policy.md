# One admission policy

**Problem.** With a restore beside the reference load, release 1.2.0 made hosts wait 5 s in a crash. A volume had one FIFO of
writes, so small ones waited behind large ones there, in the journal's queue, and for a connection's buffers.

**Decisions.** docs/admission.md has the result and its figures. The rejected options were reasoned, and not built.

| Question | Choice | Rejected |
|---|---|---|
| Order | Age plus a bonus for each class | Fair queueing by volume: the busiest open-loop volume exceeds a fair share, and its queue then grows without bound |
| What is a flood | 64 KiB of one host's small writes wait on one volume | A rate: no value suits both 20 MB/s and 1 GB/s drives |
| Cache budget | The rate of destage, times a function of free space | Free space alone: frames return in large steps |
| Drive budget | A window that follows latency, shared by the shards | A fixed rate |
| Sharing among shards | In proportion to demand, exchanged at each tick | One atomic clock: a contended store for each write, and the shard that polls most wins |
| Large writes | Whole | In slices: a write that is half done can be neither refused nor challenged. It would help slow drives |
| Buffers | Shares for each volume and size on a connection | A ticket from the shard before the R2T: a cross-core round trip for each command |

`RetrySeniority` remains as the order within a class, and `ReservedTurn` as part of the liveness proof.

**Each change.** The longest wait of small requests in a crash and in a swap, in single runs on one 32-core VM:

| Workload | Floods and large writes in one drive window | A window of 1 MiB for floods |
|---|---|---|
| A restore on every host | 2,971; 1,433 ms | 132; 160 ms |
| `restore-hot-volumes` | 1,730; 1,005 ms | 87; 59 ms |
| `restore-all-paths` | 3,595; 6,481 ms | 251; 365 ms |

The buffer shares were measured alone only in the simulator. Beside a throttled volume, a read of another volume went from 76 ms
to under 10 ms, and the path reset disappeared. Holding took a stock host from 80 commands for 32 writes to 32. The other budgets
were not measured one by one.

**Wrong guesses.**

- I took a false flood to be harmless, at a tenth of a large write's wait. But it also got the window of large writes, which was
  at its minimum. The backlog then drained more slowly than hosts wrote, and stayed a flood. Neither the simulator nor a run at 3% of
  the scale showed that.
- With 32 MiB of large writes outstanding, they wait more than 200 ms below 160 MB/s, and then rank with small ones.
- Exempting a stalled volume's discards let one end the stall while the drive still failed writes, and an upgrade proceeded. A
  volume now counts as stalled for 500 ms more, and destages at once.

**Not reached.** The aims were 50 ms for small requests, 500 ms for any, and twice the p99. For the first half second after the
crash, the p99 of all requests is 3 to 4 ms and large writes wait about 120 ms. Then both rise. That repeats after the
replacement deletes a cache file. This VM returns free memory to its hypervisor, so the likely cause is the first touch of the level 2
journal's new pages. No profile confirms that. Without a fault, the small p99 is 1.8 to 7.9 ms, against 0.6 to 1.0 ms alone. It is
highest where the same host process generates the restore, but that share was not separated.
