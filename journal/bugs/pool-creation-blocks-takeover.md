# A failing pool creation blocked every takeover

Found by an independent model that tested upgrades.

**Symptom.** With one failed drive, a downgrade was reversed. The array then made no takeover and no configuration change.

**Cause.** The enclosure zeroes extents on all drives before it grants them. It held the pool's creation for 500 ms and refused it,
and the coordinator repeated that ahead of all other steps. A new array's first reservations had the same priority.

**Fix.** Only a boot's claim of its half, which grants no extent, must precede a failover. The other transactions get one attempt.
After a failure they are retried once a second, when nothing else is due, and a retry is abandoned after 100 ms by replacing the
connection. That works with the enclosures of earlier releases.

| Rejected option | Reason |
|---|---|
| Give the first attempt the lowest priority too | A journal never moves from a ring to the pool, so a new array would keep rings for good |
| Only lower the priority | A retry in flight on each controller could add 1 s to a handover |
| Journal to rings while there is no pool | A ring spans the failed drive, so writes that `mirrored` still serves would stop |

**Test.** `FailingPoolCreationDelaysNeitherAChangeNorATakeover`.

**Cost.** The pool appears up to 1 s after the zeroing has ended. A volume that is taken over before that journals to its ring until it is
next `mirrored`.
