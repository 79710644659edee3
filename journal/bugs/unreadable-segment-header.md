# One unreadable drive failed every replay of its shards

The project's documents had this as a limit for segments with no readable header. An independent model that tested the core showed that one
failed drive under an empty segment suffices.

**Symptom.** A volume with no dirty data stayed offline, and the status named a damaged record that had never existed.

**Cause.** A scan reads an unsealed segment past its index, because acknowledged records could be there. A read error therefore had to count as damage.

**Fix.** [Commits now wait for the index](journal-tail-damage-looks-torn.md). A segment's header says so, in a field that earlier firmware ignores
while the segment is in use. If the index of such a segment is readable, unreadable groups beyond it hold no acknowledged write.

**Test.** `UnreadableDriveWithNoLiveRecordKeepsNoVolumeOffline`.

**Not fixed.** If both headers are unreadable, so two drives have failed, nothing shows what the segment holds. Its shard's replays then wait, and
are retried every 5 s. Segments that earlier firmware opened keep the old rule.

## Two bad header sectors

A scan now [searches the contents](zeroed-segment-looks-unused.md) past unreadable headers, so two bad sectors block no replay. `TwoBadHeaderSectorsBlockNoReplay` failed before.

Two failed drives still do, as `KnownIssueTwoFailedDrivesWithoutRecordsBlockTheReplay` shows. Nothing else records which segments are in use, and a replay
that passed over them could drop acknowledged writes. A fix needs such a list on a third drive, which earlier firmware would not maintain.
