# A cache that returned after a recovery brought its writes back

Found by an independent model that tested upgrades and the operator's tools.

**Symptom.** Both caches were lost, and `volume recover` dropped a write. Before the next checkpoint, a controller booted with its former cache and became
the owner. The block then had the abandoned write again (4 of 4 runs with slow drives).

**Cause.** The recovery record excludes other caches only until the cutover lists the new ones. From then on only the checkpoint released the old records.

**Fix.** Before it attaches, a cache that the record does not list drops its log if that has a record below `journal_start_lsn`.

The first attempt kept the volume `solo` until the checkpoint had passed those records. After a salvage, that delayed redundancy until the whole cache was
destaged, and `AcceptedLossKeepsLaterRecordsAndIsFinal` failed.

**Test.** `LostCache.BringsNoWriteBackIfItReappearsAfterTheCutover`.

**Cost.** A spare whose resync was interrupted, or a former controller that returns after a spare, can need a whole resync.
