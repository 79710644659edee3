# Can the simulator fail?

2027-01-08

Each row breaks one clause of a safety rule in a scratch copy of the production code, at the commit "Fix the last
starvation and replay stalls that 100,000 seeds found". Each mutant ran a few thousand seeds and the directed tests of
`safety_rules_test.cpp`. That caught 49 of 55. The named tests were added for four more, and two are equivalent.
A single pause failure was not counted, since
the unchanged code has a few too.

| Rule | Mutation | Result |
|---|---|---|
| 1 | Acknowledge before the second sink has the record | Seed 3: stale_read |
| 1 | Count a journal batch as durable when a later one is | Equivalent, see below |
| 1 | Commit past a failed journal write | Seed 227: lost_write |
| 1 | Read uncommitted records | Seed 43: stale_read |
| 1 | Destage uncommitted records | Seed 124: lost_write |
| 1 | Commit in `solo` without waiting for the journal | Seed 1: Aborted |
| 1 | Journal data without FUA | Equivalent, see below |
| 1 | Journal descriptors without FUA | Seed 226: lost_write |
| 2 | Free a record when an uncommitted successor arrives | Seed 1: lost_write |
| 2 | Free a record that is only partly covered | Seed 1: lost_write |
| 2 | The partner treats a received record as committed | Seed 287: the array has not settled after 60 s |
| 2 | Store a descriptor's LSN before the rest | Seed 219: pause limit |
| 3 | Checkpoint without a flush | Seed 2: lost_write |
| 3 | Release records before the flush | Seed 9: lost_write |
| 3 | Release records before the checkpoint is persisted | Seed 332: pause limit |
| 3 | Let a write overtake an earlier deallocation of its block | Seed 4: lost_write |
| 3 | Trust a flush for writes of a lost connection | Seed 240: lost_write |
| 4 | Fence without waiting for the old owner's commands | Seed 1969: single writer |
| 4 | The enclosure ignores epochs | Seed 48: single writer |
| 4 | The enclosure ignores the expected generation | Seed 462: lost_write |
| 4 | Treat a lost reply as a failed transaction | Seed 429: the array has not settled after 60 s |
| 5 | Serve `mirrored` cache hits unconfirmed | Seed 3109: stale_read |
| 5 | Serve `solo` cache hits unconfirmed | Seed 2749: lost_write |
| 5 | Keep the links open while fencing | Seed 2: Aborted |
| 6 | Take over without being eligible | Seed 10: lost_write |
| 6 | Eviction unlists the partner | Seed 9: pause limit |
| 6 | A `solo` takeover advances `journal_start_lsn` | Seed 1: pause limit |
| 7 | Persist a takeover before its tail is journaled | Seed 1: Aborted |
| 7 | Keep cached records that a later epoch cut off | Seed 12: lost_write |
| 7 | Replay journal records that a later epoch cut off | Directed test |
| 7 | A `solo` takeover ignores the journal | Seed 1: lost_write |
| 7 | Treat the journal's tail as committed, unread | `TornJournalTailIsNotServed` |
| 7 | A `mirrored` takeover ends the log at the known `commit_lsn` | Seed 3: lost_write |
| 7 | A `solo` takeover commits the cache's tail | Seed 2222: lost_write |
| 7 | Hand over with uncommitted records | `HandoverDuringAnUnmirroredWriteLeavesEqualCaches` |
| 7 | Keep accepting writes during a handover | Seed 5: stale_read |
| 8 | Commit through the journal before `solo` is persisted | Seed 76: lost_write |
| 9 | Cut over before the backlog is sent | Seed 1: lost_write |
| 9 | Cut over before the joiner confirms | Seed 174: lost_write |
| 9 | During a cutover, commit on the journal alone | Seed 2189: lost_write |
| 9 | Cut over with journal-only records in the owner | Directed test |
| 9 | The joiner erases its cache when a resync starts | Seed 340: lost_write |
| 9 | A returning cache keeps records below the checkpoint | Seed 2: lost_write |
| 10 | Complete a change before the partner applies it | Seed 3724: the array has not settled after 60 s |
| 10 | Reuse the IDs of deleted volumes | Seed 436: single writer |
| 11 | Trust a stale cache file | Seed 95: lost_write |
| 11 | Trust an unsynced cache file after a reboot | Seed 2796: lost_write |
| 11 | Ignore a destroyed descriptor | Seed 713: lost_write |
| 11 | Skip a cached record's checksum | Seed 2: corrupt_data |
| 12 | Never challenge a write | Seed 5493: lost_write |
| 12 | A new owner trusts old proofs | `WriteDelayedOnAnOldPathIsRejected` |
| write-through | Write through over a cached record | Seed 3: lost_write |
| write-through | Write through over an uncommitted record | `WriteThroughDoesNotOvertakeAnUncommittedRecord` |
| write-through | Write through without FUA | Seed 10: lost_write |
| write-through | Let reads overlap a write-through | Seed 1542: read_inversion |

Rule 13 is covered by fuzzing, not here.

## The two equivalent mutants

- **Out-of-order batches.** One connection's FUA writes complete in order: sync rounds and the throttle are FIFO, and only a
  deallocation, which the journal's connection never carries, can delay a write. A failure cancels all later completions. An
  assertion of that order held for 6,000 seeds.
- **Data without FUA.** A batch ends with its descriptors' FUA write, whose sync covers every drive that the connection has
  changed. The batch is durable only after that.

The journal relies on neither property of the enclosure.

## The model's 41 mutations

Of these, 32 correspond to rows above. The other nine were added, with four for the takeover's newer clauses. Their seeds refer
to an unpublished state shortly before e9400e2.

| Rule | Mutation | Result |
|---|---|---|
| 1 | Send a record before the local cache has it | `TailThatOneControllerServedSurvivesOnTheOther` |
| 3 | A recovery record overwrites a concurrent checkpoint | Seed 17: lost_write |
| 5 | Any mirror link confirms reads | `NewMirrorSessionDoesNotConfirmADeposedOwnersRead` |
| 7 | Serve before the new recovery record is persisted | Seed 476: lost_write |
| 7 | Fence before checking eligibility | `CacheThatLostPagesDoesNotServeAlone` |
| 7 | A cache file ends at its first LSN gap | Seed 1: lost_write |
| 9 | A resync skips records that are destaged but not checkpointed | Seed 30: lost_write |
| 9 | List the joiner's cache before its resync | Seed 1863: Aborted |
| write-through | Write through over a record that is destaged but not checkpointed | Seed 12: stale_read |
| 7 | A restarted owner assumes that its partner has its tail | `TailThatOneControllerServedSurvivesOnTheOther` |
| 7 | Serve while inherited records are uncommitted | `BothControllersServeAfterATakeoverThatCannotJournal` |
| 7 | Wait for a failed journal | The same test |
| 7 | A takeover treats handed-over records as uncommitted | `HandedOverWriteSurvivesATakeoverThatCannotJournal` |

## The rerun on 1.1.0

All 68 mutants ran again with the pause check of 1a7cc4d, on up to 6,000 seeds and the directed tests. A mutant that one seed in
thousands catches is lost when the seeds are reshuffled, so these now have a directed test. Each passes all its 40 seeds on
the unchanged code. With them, every mutant but the two equivalent ones is caught.

| Mutation | Test | Seeds that fail |
|---|---|---|
| Send a record before the local cache has it | `TailThatOneControllerServedSurvivesOnTheOther` | 20 |
| Fence without waiting for the old owner's commands | `FenceWaitsForTheOldOwnersDeallocation` | 40 |
| Any mirror link confirms reads | `NewMirrorSessionDoesNotConfirmADeposedOwnersRead` | 40 |
| Serve `solo` cache hits unconfirmed | The same test | 40 |
| Serve `mirrored` cache hits unconfirmed | `DeposedOwnerDoesNotServeACacheHit` | 40 |
| Complete a change before the partner applies it | `ConfigurationChangeWaitsUntilAPausedPartnerIsEvicted` | 40 |
| Trust an unsynced cache file after a reboot | `CacheThatLostPagesDoesNotServeAlone` | 10 |
| Let reads overlap a write-through | `ReadDoesNotSeeAWriteThroughBeforeItIsDurable` | 34 |

- A deposed owner can open a session: its control reactor hangs just before it dials, and the enclosure's replies are then lost.
  Its heartbeat still arrives, so the new owner accepts it.
- The first mutant was itself wrong: it had no effect once the partner had stored `solo`. It now makes a restarted owner lack every
  record that its partner had not acknowledged.
- The first test for the fence left a journal write unsynced, and passed on the mutant. A takeover journals its tail again, so
  only a slow deallocation shows that fault.

"Release records before the checkpoint is persisted" has no directed test, and only seed 2474 caught it.

## Liveness mutants

These compare the pause check with the one that it replaced, which would also fail every `overloaded` seed. No mutant had
such a seed, so both checks give the same result.

| Mutation | Failed seeds of 3,000 |
|---|---|
| Detect a silent partner after 2.1 s | 1,023 |
| An unreachable owner yields after 1.5 s | 5 |
| A full cache advances its checkpoint every 20 ms | 1 |
| Admit writes in LIFO order | 0. `StarvesNoWriteWhileLaterOnesKeepArriving` fails under both checks |
| A write that was answered `busy` loses its turn | 0. `KeepsTheTurnOfWritesThatWereAnsweredBusy` fails |
| Destage ignores that the partner needs space | 0. `StartsDestageWhenThePartnersWriteWaits` fails |
| Destage ignores that a write waits for space | 0. `StartsDestageWhenALocalWriteWaits` fails |

The last two matter only while one cache is much fuller than the other: otherwise its own usage starts a controller's destage.
Their tests give one controller a larger cache file.
