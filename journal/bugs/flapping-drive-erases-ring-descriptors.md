# A flapping drive erased a ring's descriptors

Found by an independent model that checked a record of requests.

**Symptom.** At format level 2, a drive flapped while a solo owner restarted. Its partner later found the journal damaged, with all drives healthy.

**Cause.** `RingWriter` reads the last descriptor sector before it appends to it. After one media error it continued with a blank
sector, which overwrote up to 15 acknowledged descriptors.

**Fix.** It rebuilds the sector from the cache. If the cache has freed one of those records as superseded, it repeats the read until that
succeeds or the checkpoint has passed the record. Retrying alone was rejected, because only a write clears a bad sector.

**Test.** `JournalGap.OutageJustAfterAReplayErasesNoDescriptor`.

**Cost.** With such a superseded record, the volume's writes wait for the drive or for destage.
