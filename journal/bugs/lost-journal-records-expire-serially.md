# Lost journal records were given up at about 3 per second

Found by an independent model that tested upgrades and drive replacements.

**Symptom.** Without batteries, all machines lost power with 16 MiB of journaled writes, and one drive was replaced. The array was still resyncing after
71 s, and writes to other blocks waited 42 s.

**Cause.** A record without data waits 2 s for the partner's copy, and a volume had only 8 background loads.

**Fix.** A load whose journal copy is damaged no longer counts among those 8, for up to 1,024 such loads on a shard. So their waits overlap.
A shorter wait for later records was rejected: a repair request has no negative reply, so a slow partner's good copy would be given up.

**Test.** `ManyRecordsWithoutDataAreLostTogether`.

**Cost and limit.** Meanwhile a shard repeats up to 1,024 reads and repair requests every 100 ms. More records still take another 2 s for each 1,024.
