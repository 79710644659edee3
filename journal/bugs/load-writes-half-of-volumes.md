# The load generator wrote to only half of the volumes

**Found by** an independent model that tested the runbooks: `dyad check` passed after it had discarded part of a loaded volume.

**Cause.** With `rw=randrw` and `rate_iops`, reads and writes alternate, and they shared one rotation over the volumes. With four volumes,
the tests of a power loss and of a shutdown under load thus wrote only to one controller's volumes.

**Fix.** Each direction has its own rotation.

**Test.** `AlternatingReadsAndWritesEachReachEveryVolume`, which fails without the fix.
