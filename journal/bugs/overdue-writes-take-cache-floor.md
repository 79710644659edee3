# Overdue writes took the frames that a clean volume needs

**Found by** an independent model that tested the starvation fixes. With a 32 MiB cache that one volume has filled on slow drives, a clean
volume's write of 2 MiB was pending after 10 s (3 of 3 runs). Before those fixes it took 0.03 s.

**Cause.** `check_overdue_write` left 0.375% of the cache, and ignored the floor that lets other volumes start a write of any size. So it took
a cache in which the floor exceeds that share.

**Failed attempt.** Keeping overdue large writes above the floor failed three of the simulator's starvation and journal tests, among them
`WriteStarvation`. Small writes may use the floor, so each large write had to wait until all of it was free again.

**Fix.** An overdue large write leaves as many frames as the fewest that were free since the last large write, plus a quarter of its own size, up to the floor.
So it does not wait for what small writes have taken, takes no more of the floor, and restores a part of it.

**Test.** `OverdueLargeWritesRestoreAndKeepTheFloor`, which failed before. The case's write takes 0.02 s (2 of 2 runs).

**Cost.** While the floor is in use, an overdue large write waits for a quarter more frames.
