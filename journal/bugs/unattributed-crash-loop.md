# A crash in destage or a drive completion was charged to no volume

Known from the documents.

**Cause.** Neither ran in a `VolumeScope`, so such a crash repeated at every boot.

**Fix.** Each drive command remembers its volume for its completion, and the destager opens a scope for each step. A quarantined volume has no owner
on that controller, so neither runs for it.

**Second fix.** The journal pool opens a scope while it writes, finds or reads one volume's records. A quarantine keeps the volume's cached data, so it cannot end a crash
in the boot's indexing. That is charged to the whole file instead. After three such crashes, a boot checks the enclosure against the file, and then replaces it if every
volume is complete on the drives. With batteries, that is once the partner has destaged the inherited records.

**Cost.** For the rest of the hour, each boot in that state starts with a blank cache.

**Still open.** A cache with records that the drives lack is kept, because losing them is worse. No quarantine can avoid the pool's headers and indexes.

**Tests.** `AttributesACompletionToItsVolume`, `AttributesAScanAndItsReadsToTheirVolume` and `CacheQuarantine`. On real processes with three such entries in each failure log, both
controllers replaced their caches and the history check passed. The scopes of the destager, the group writer and the indexing have no test.
