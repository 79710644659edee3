# One host's READ CAPACITY loop stopped all writes

Found by an independent model that tested the log.

**Symptom.** With one controller down and syncs of 200 ms, a host that repeated READ CAPACITY made every write wait.

**Cause.** Writes wait while the enclosure's stored cache sequence is over 2.5 s old, and the age was taken as 100 sequences. Each
confirmation without a partner sends a heartbeat, which has a new sequence, so 100 passed within one sync.

**Fix.** `CacheMonitor` counts the ticks whose sequence is not stored.

**Test.** `ConfirmationsDoNotAgeTheStoredCacheSequence`.
