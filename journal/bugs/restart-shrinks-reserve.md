# An enclosure restart shrinks the reserve

Found by an independent model that reviewed the fixes.

**Symptom.** The enclosure restarted on a full file system. Writes resumed and filled it again, and destage stalled with 12.6 of 16 MiB dirty.

**Cause.** `SpaceReserve::released_bytes_` is only in memory, so the new process allocates `cache_size` instead of four times that.

**Fix.** The sparse file `reserve-size` keeps the length. Punching a hole in `reserve` was rejected: 3f144f6 would take that file for allocated.

**Test.** `SpaceReserve.KeepsItsSizeAcrossARestartDuringAnExhaustion`, which failed without the fix.

## After an upgrade

A model that read the code noticed that `reserve-size` was written only when the reserve was allocated, so never for the full reserve of an earlier
release. It is now written whenever the sizes differ. The test is `SpaceReserve.RecordsTheSizeOfAReserveFromAnEarlierRelease`.
