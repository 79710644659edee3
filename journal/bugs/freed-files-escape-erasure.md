# Freed caches and secrets escaped `dyad node erase`

Found by an independent model that read the operator's tools.

**Cause.** A boot renamed a link over the saved cache, and a rotation renamed or removed secret files. No later command can reach such blocks.
Quarantined caches and interrupted saves had the same mistake.

**Fix.** `FileEraser` overwrites a file's data ranges. A secret is overwritten after its replacement is durable. The loaded cache becomes `PATH.reserve`,
and the thread that watches the cache overwrites 8 MiB of it every 100 ms. A save ends that thread first. A file with another hard link is left alone.

Two options were rejected on paper. Overwriting during the boot delays it by a write of the whole cache. Overwriting an unlinked file in the background
holds the space that the reserve needs, and a kill frees the rest.

**Cost.** One more write of the cache's size after each orderly stop. A boot that finds an interrupted save overwrites it before it continues. So does one whose live cache was lost
before that thread had finished, which takes about 100 s for 8 GiB.

**Tests.** `OverwritesTheSavedCopyAfterItsLoadAndSavesAgain`, `OverwritesAQuarantinedCacheBeforeItsRemoval`, `KeepsAHardLinkToTheSavedCopy` and
`test_secret_rotation_overwrites_the_files_that_it_frees`.
