# Cache files that change under a controller

## Problem

An operator restored a lost cache with `scp` while the replacement controller ran. Release 1.2.0 read its cache ID from the
mapping at each use. So it became eligible with an empty index, and served old data for good. Two clones that booted together
both passed the sequence check, and never paired. A copy from the start of a long enclosure outage passed it too.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How to notice a copy | The header has the sequence twice. Each metadata store and each poll of a shard compares one word with private memory | A check at heartbeats only: until the next one, the partner acknowledged writes into the overwritten file |
| One wrong header word | Repair it | Quarantine at any mismatch: one flipped bit would cost a solo controller its only copy |
| Stored descriptors | The scrub compares them | Comparing at each use. Data is already verified against the private descriptor, so it would only add a cache miss |
| Clones | Every heartbeat has a new sequence, and a copy that finds it already seen quits | Comparing IDs in the mailbox: a dead controller whose disk was moved looks like a clone |
| SIGBUS | The handler extends the file or rewrites the unreadable page, and checksums do the rest | Copying the readable part to a new file, which needs space on a failing disk |
| Filler of an unreadable page | 0xff, which is an invalid descriptor | Zeros, which look like free frames and can hide a record while `is_changing` is set |
| A deleted or renamed-over file | Stop, and write the mapping to the path again | Exit, which discards the only copy when solo |
| An old copy after an outage | Writes wait once the stored sequence is 2.5 s behind | Relaying the partner's sequence, which would look like a clone's |

The cost of the check, a few loads per store, was not timed by itself.

## Deleted volumes

Erasing a deleted volume's records is not enough: freed frames keep its data, and so do the unused sectors of reused frames.
Zeroing at each release would add 4 KiB of stores to every write. So a deletion marks all frames, and the scrub zeroes them
wherever they are. The free pool has two stacks, so that it can be visited while it is in use.

## Mutations

| Removed | Fails |
|---|---|
| The shard's check before a poll | `OverwrittenPartnerAcknowledgesNoWrite` |
| The hold of writes | `WritesWaitUntilTheEnclosureStoresTheSequence` |
| The comparison of a sent sequence | `ExactlyOneOfTwoClonesThatBootTogetherSurvives`, 8 of 8 seeds |
| The mark in an invalidated header | `LostFileCopiedUnderARunningReplacementServesNoOldData`, 8 of 8, and three other tests |
| The check before a metadata store | `StoresNoMetadataUnderAnotherCachesHeader` only |
| The repair of the header | `FlippedHeaderBitDoesNotCostTheOnlyCache`, 6 of 8 |
| The scrub of descriptors; of volume entries | `RefusesOldMetadataUnderTheCurrentHeader`, `RepairsEverythingAfterTheHeader` |
| The partner's repair request | `RepairsDataThatNoRequestReads`, in the partner's 3 seeds |
| The erasure of a used frame's other sectors; the erasure at a boot | `ErasesADeletedVolumeFromUsedAndFreeFrames`, 3 and 4 of 6 |
| The invalidation after a failed sync | `CannotBeSyncedAgainAfterAFailedSync` |

## The wait for an absent partner

A controller that boots alone waited 500 ms for its partner after it had indexed its cache. In a full-size cold restart on a busy 32-core VM, the cache was indexed 178 ms after the start,
and the takeover came at 748 ms. The wait now runs from the boot's first contact with the enclosure, beside the indexing. A partner must thus start within 500 ms or before the
indexing ends, instead of within their sum. That wait alone keeps a lone cold restart above the target of 0.4 s.
