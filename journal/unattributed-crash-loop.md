# A crash in destage or a drive completion was charged to no volume

Known from the documents.

**Cause.** Neither ran in a `VolumeScope`, so such a crash repeated at every boot.

**Fix.** Each drive command remembers its volume for its completion, and the destager opens a scope for each step. A quarantined volume has no owner
on that controller, so neither runs for it.

**Still open.** A quarantine keeps the volume's cached data, so the boot must index it anyway, and a charge would not end a crash there.
The journal pool's commands are shared by all volumes of a shard.

**Test.** `AttributesACompletionToItsVolume`. The destager's two scopes have no test.
