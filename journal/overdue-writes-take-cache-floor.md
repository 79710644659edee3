# Overdue writes take the frames that a clean volume needs

**Found by** an independent model that tested the starvation fixes. With a 32 MiB cache that one volume has filled on slow drives, a clean
volume's write of 2 MiB was pending after 10 s (3 of 3 runs). Before those fixes it took 0.03 s.

**Cause.** `check_overdue_write` leaves 0.375% of the cache, and ignores the floor that lets other volumes start a write of any size. So it takes
a cache in which the floor exceeds that share.

**Failed attempt.** Keeping overdue large writes above the floor failed three of the simulator's starvation and journal tests, among them
`WriteStarvation`, in which a large write starved again. That bug is worse, so the attempt was withdrawn.

**Open.** The case is `overdue-writes-take-cache-floor`.
