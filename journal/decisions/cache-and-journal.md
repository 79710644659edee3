# Cache space and journal layout

2027-01-08. These choices were made by calculation, before there was anything to measure.

**Cache space.** A fixed partition per shard is simplest, but one hot volume could then use only
1/8 of the cache on 8 shards. Frames come from one lock-free pool instead, in batches. Each shard
keeps enough for its largest write and its mirror window, so none can starve.

**Space in the partner.** The first plan had no credits: both caches hold the same records, so local
space seemed to imply remote space. It deadlocks. Shard 1's release can sit behind a record for which
the partner has no frame, because shard 2 has used the frames that the release would free. Credits
backed by reserved frames cost one field in a message that is sent anyway.

**Journal per volume, or per shard.** A shared journal needs fewer drive commands, but its extents
belong to no single epoch, and one volume that cannot destage pins it for all. A ring per volume,
indexed by LSN, needs no index and no head pointer, and the volume's reservation fences it. A 64 MiB
ring would stall one hot volume with 8 GB dirty for 8 s, so each ring is as large as the cache, sparse,
and deallocated behind the checkpoint.

**Torn journal records.** Writing the data before the descriptor would double the solo latency, and
reading all data would make a restart take seconds. Each descriptor states how far behind the commit
LSN was, so recovery reads the data of the last few records only.

**A destroyed descriptor** names no volume. Distrusting the whole file would take every volume
offline, so each volume's entry counts its records. That costs four 16-byte stores per record.
