# One damaged journal record stopped all writes of its volume

Found by an independent model that tested the log.

**Symptom.** After a power loss with one flipped byte in a journaled record, the resync never ended and every write finally hung, including
the one that would have repaired the block.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Destage declared a record lost only if the cache had once stored it | A journal-only record is lost too, once an attached partner has not supplied it for 2 s. It is kept while its drive fails reads, since that may end |
| A stalled volume gets no more of the pool, whatever the write | A discard, and a write over any record that awaits its data, are exempt |
| A stalled volume could fill its ring | It leaves a quarter to those writes |
| A stall counted only after 2 s, in which a journal can fill | The journal's limit applies after two failed attempts |

Without a partner the record is never given up, because the old owner's cache may still return with it.

**Tests.** `UnreadableRecord.OverwriteGetsJournalSpace`, for a ring and the pool, and `IsLostOnceThePartnerLacksItToo`.
