# A postponed replay freed a record's only copy

Found by reading, by an independent model that tested the core. It was not seen on real processes.

**Cause.** A replay that finds the cache full frees the records above `complete_lsn` and starts over. That included records whose descriptors the journal
had lost, so the next attempt reported damage.

**Fix.** It frees only the records above the last such one.

**Not fixed.** A cached record is still freed if only its data is damaged in the journal. Its reads then need the partner's copy, or get a media error. To find such records,
the replay would have to read the data of every cached one before the volume returns. A lost descriptor whose cached record a later one has superseded still
counts as damage in the next attempt.

**Test.** `KeepsTheCachedRecordThatTheJournalLacks`.
