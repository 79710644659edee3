# Checking retried and zeroing writes

**Problem.** With unique values, a register's linearizability takes O(n log n) (Gibbons and Korach's zones). Ours are
not unique: all deallocates write zeros, and a retried write may take effect once per attempt. A general search is
exponential in the concurrency, and a failover leaves many operations outstanding on a hot block.

Both options were compared with an exhaustive search on 40,000 seeded histories of 4 to 14 operations, of which 15,345
are invalid (`RandomHistory.VerdictEqualsThatOfExhaustiveSearch`).

| Option | Invalid accepted | Valid rejected |
|---|---|---|
| Each ambiguous read gets an effect of its own (commit 614c29a) | 19 | 0 |
| Zones for unambiguous reads, then backtracking over a sliding window of 8 ambiguous reads | 0 | 0 |

The first option lets one deallocate take effect any number of times, so an unacknowledged one explains every later
read of zeros. The second was chosen. Leaving reads out of a window cannot create a violation, so it stays sound.

The first version also divided work by volume, which leaves a single-volume history on one thread and outside the
memory limit. Work is now divided by hashed 1 MiB stripes.

**Wrong guess.** The first exhaustive search allowed any initial contents, even the ID of a later write, and so disagreed
with the checker on 2,772 histories that the checker had rightly rejected.
