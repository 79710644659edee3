# Changes to fault tests

2027-01-08

A fault test may change only if it was wrong, and its replacement must be as strict. A model that wrote none of these
changes checked each commit up to 718b77f that modifies an existing file in `tests/` or `scenarios/`. It read the
source and ran nothing.

| Commit | Change | Wrong before | As strict now | Verdict |
|---|---|---|---|---|
| 718b77f | Pause allowance for a long keep-alive timeout | Yes | Not for other hosts | Narrow it |
| 718b77f | Pause allowance for a slow controller | In part | No | Rejected |
| 96fe8f4 | The ghost write test delays the admin queue's FIN | Yes | Stricter | Accepted |
| 52fb998 | The data race test has a larger cache and a lower threshold | No | No | Rejected |
| 38da390 | The guest test ignores failed readahead | Yes | Not for media errors | Narrow it |

## `get_pause_allowance`

**Keep-alive.** Half of the simulated hosts have a keep-alive timeout of 5 s, and the pause limits assume 1 s. Without a
mirror session, an owner yields only after a cut host's associations expire, so the old check demanded more than the
promise. The allowance is zero at 1 s and otherwise exactly the difference. But it applies to every host's requests: one
cut host raises the limit to 6 s for a host with no cut link. It should apply only if the issuing host is itself cut.

**Slow controller.** The simulator's transfer limit of 8 to 32 KiB splits a request into up to five sequential commands,
where the product needs one. A limit per command is therefore fair. The change does not check that, however. It adds
250 ms per extra command to the whole request, a constant that no promise contains. A 40 KiB request whose first command
stalls for 2.9 s now passes, even if it never reaches the slow controller. The check should instead measure 2 s from the
last time that the request's `completed_bytes` reached a new maximum.

## The ghost write test

The admin queue's FIN could end the association before the delayed write arrived, so the write never met safety rule 12.
The change removes that other defense and keeps every assertion.

One weakness predates the change: "delivers bytes after their sender closed" matches any connection, so a Keep Alive on
the other port could satisfy the wait. The test should also assert that the write reached the guard.

## The data race test

The commit raised the cache from 32 to 256 MiB, and also lowered the required `dirty_bytes` from over 2 MiB to over 0.
The test appears to have been right: eight minutes later, 7afca16 fixed a product bug that made a small cache look full,
which explains why no dirty data accumulated.

Now a fault may follow a single dirty record. And at 2.4 MB/s of writes, the cache needs at least 55 s to reach the
destage threshold, so ThreadSanitizer is unlikely to see the shards under cache pressure. Both values should be restored.

## Readahead in the guest

Linux's `nvme_decide_disposition` completes a fail-fast request before it considers failover, and readahead is fail-fast.
No target can prevent that log line when a controller is killed. The filter requires a path device, a read and the
readahead flags. Writes, other reads, ext4 errors, fio's verification and `e2fsck` are checked as before.

The filter ignores the kind of error, so it also hides a "critical medium error" that the array wrongly returns for
readahead. It should match only "I/O error" and "recoverable transport error".

## Other changes

None loosens a fault test. No file in `scenarios/` has changed.

| Commit | Change | Reason to accept |
|---|---|---|
| c07a894 | A simulated request's issue time is taken at submission | Shorter intervals allow fewer histories; a pause loses only the host's scheduling delay |
| c07a894 | Half of the cache corruptions hit a mapped file | Adds a fault and keeps the old one |
| b9e3f48, 948e399 | New sector atomicity and stream fairness tests | By their commit messages, the old ones could not fail |
| af09f64 | An isolated controller must report `offline` | The next assertion still checks the cause |
| 85687ee | The NVMe test client sets its timeouts after `connect` | No assertion changed |

718b77f also fixed a pause in the initiator, not in the array: it now probes its paths while requests wait. Linux waits
for its next Keep Alive, so the simulator's result for that case holds only for `dyad-host`.

## Outcome

All four objections were applied. The keep-alive allowance covers only a host that is itself cut. The slow-controller
term is gone, and every wait counts from the request's last completed command. The data race test has its old values.
The readahead filter names the two transport errors.

A second review covered `test_storage_faults.py`. Its expected failure (fault-campaign.md) would also have hidden a host
error or a lost write; it now covers only the wait for service, after the data checks. The match on the NVMe status
depended on its position in the checker's text, and was replaced with a stricter one.

A third review accepted cfa42f1, which skips `AcceptsAgainAfterDescriptorExhaustion` under UBSan. The sanitizer runtime's
`IsAccessibleMemoryRange` opens a pipe and returns false if that fails, so the vptr check cannot work at a descriptor limit
of 0. A higher limit would let `accept` succeed too. The release build runs the test with every assertion. The cost is
that ASan, which shares the build, does not see the listener's retry.

## The backlog of a total outage

In seed 41237 no controller could serve for seconds, while the workload kept issuing. The array resumed about 100 ms after
the last fault with over 340 requests outstanding, 3.2 MB of them writes, a 64 KiB cache and drives capped at 2 MiB/s. Writing
that once takes 1.5 s, and through the journal twice that. The backlog has no bound, so no array could pass every such seed.

The first replacement added the time to write that backlog to the limit. It was dropped when two more seeds showed the
same fault with other bottlenecks: 424 requests behind a 64 KiB cache, and 268 behind a TCP window of 6 KiB.

Now the limits are unchanged, and the workload stops issuing at 128 outstanding requests, but only while no service is
expected. A backlog that builds while the array should serve is as unbounded as before. A model that did not write
the change rejected the first replacement and accepted this one.

## Thread leaks under TSan

The first run of `make test-tsan` found no data race, and one "thread leak" in each controller: the finished thread that
populates the cache file is not joined, because a controller deliberately ends with `_exit`. That report is now off.

On 1.1.0 the test failed before its first fault, because `volume delete` now refuses a mapped volume. It passes `--force`.
One run then reported a race on a `Status` that a shard had posted to the control reactor. Its reference count is atomic, but
Debian's libabsl, which decrements it, is not instrumented. The shard now posts a deep copy, so nothing is suppressed.

## The simulator's ghost write

With the guard removed, `WriteDelayedOnAnOldPathIsRejected` still passed: the write arrived with its own connection's FIN.
The old connections now lose their FINs and resets, and the test fails without the guard, on either owner.

## The congested resync

`ResyncEndsOnACongestedLinkAtEveryPriority` first let destage remove the backlog that it meant to resync. Its backlog now
cannot be destaged, and a higher priority must be a quarter faster. A review accepted that as stricter.

## Deliberate miscompares

The simulator's compare-and-write workload waited for a chance miscompare, which failed seed 303, since no promise makes two
hosts race. 134b911 causes miscompares on purpose. A review accepted that for random seeds, but not for the directed tests,
where the old check rightly proved that 8 hosts race. A cluster of that size must again produce a real race.

## Smaller changes

| Commit | Change | Verdict |
|---|---|---|
| 3db632a | TSan's thread leak report is off (above) | Accepted: race, lock-order and use-after-free reports are unchanged |
| 23a11c8 | QEMU emulates the guest's 2 CPUs on one thread | Accepted: no assertion, timeout, workload or queue count changed |
| 8aea4cd | The lower bound on a takeover's `detect` phase is 75 ms, not 150 | Accepted: it is still the failure timeout less two ticks |
| fe60685 | The audit's `delay_write_and_lose_reset` has the 2 s limit for iSCSI | Accepted: the variant is new, a silent path is a failure, and the host's own timers take 1 s. NVMe keeps 1 s |
| b5002d2 | The "unbalanced" row of `EachGateForbidsTheRestart` is now `UnappliedConfigurationChangeDelaysRestartWithoutCancellingIt` | Accepted: the row required the cancellation that caused a livelock. The new test still forbids the restart, and requires the upgrade to finish |

## Queueing is not a pause

**Wrong before.** The check demanded that every command complete within the limit, however many writes the open-loop
workload had queued before it. In seed 68447, the hosts reconnected 1.0 s after a cut, with 1.8 MB of writes outstanding. The
drives take 2 MiB/s, and journaled data is written twice, so that backlog needs up to 1.7 s. The array completed writes in every
200 ms from then on, and the seed failed at 2 s. In seed 84919, 2.2 MB passed through shards of five frames, one checkpoint
of 11 ms at a time. The promise is that every volume resumes I/O in time. Each product change moved this failure to other seeds.

**The replacement** keeps the workload, the seeds and both limits. docs/simulator.md ("Overload") has the rule.

| Fault | Why it still fails | Test |
|---|---|---|
| A volume stalls, for any host | That host must be served within the limit, whatever the backlog | `Backlog.DoesNotPostponeTheDetectionOfAStall` and its two variants |
| A command starves | Later writes add nothing to its allowance | `DoesNotHideACommandThatLaterOnesOvertake`, `DoesNotGrowWithLaterWrites` |
| The array is slower than its hardware | A write counts for at most the hardware's time | `DoesNotGrowWhenTheArrayIsSlowerThanItsHardware` |
| A late command, with under 250 ms of queueing | There is no allowance: this is the old check | `IsZeroWhenTheBacklogDrainsQuickly` |
| A regression makes long queues common | Every seed that the old check failed is printed, and over 2 plus 1 in 10,000 fail the run | The liveness mutants in mutations.md |

It gives up one thing: behind a backlog, a single command may be late by up to that backlog's drain time, even if it was
overtaken. And a defect that costs less than the limit no longer fails a seed through the queue that it builds: the stale
connection of seed 45153 would probably show only as `overloaded`. So those seeds must be read, and docs/promises.md counts them.

A model that did not write the change agreed that the old check was wrong, and accepted the new one on four conditions, all
applied. The first version let another host's writes excuse a stalled host, applied to the directed tests too, allowed 1 seed in
5,000, and did not publish the count.

## Another host's keep-alive timeout

In seed 223040, b lost power and booted, the mirror link was cut, and host1 was cut from the owner, a. An owner yields to a
controller with more host paths, but each had two: host0 was idle, and with a keep-alive timeout of 5 s it would notice its dead
paths to b only after 2.5 s. The pause limits assume 1 s. The keep-alive allowance covered only the timeouts of hosts that are cut.
It now covers any host's, until that timeout has passed since a controller's power loss. It still needs a cut mirror link and
a cut waiting host, and is still zero with the host settings.
A model that did not write this change (46bb598) accepted it for that reason.

## The systemd test's failure timeout

Before its package upgrade, the test raises `failure_timeout` to 5 s, because emulated machines on an overloaded VM caused a
takeover. A model that did not write the change accepted it: the step checks that no service restarts, and pauses are not
checked under emulation.

## The pause in the status text

The hang test expected a pause of three digits. With a `failure_timeout` of 125 ms it is 91 to 125 ms, and 6 of 14 runs failed. The
test now requires at least the event's own pause, and passed 20 of 20. A model that did not write the change accepted it.

## A previous release with the same format level

With version 1.2.0, `previous.img` is 1.1.0, which has the current format level and mirror protocol. Tests
that relied on it being older would have failed, or passed without converting anything. `make test` now also builds
`level-1.img`, which is 1.0.1: the image that they used before. No limit, workload, timing or seed changed.

| Test | Before, from 1.0.1 | Now |
|---|---|---|
| `test_mixed_versions.py` | Every test | Still 1.0.1. Takeover, double kills, configuration changes and the dirty cache also from 1.1.0 |
| `test_upgrade_steps.py` | 9 steps, 3 cases each | The 7 reachable steps from 1.1.0, and `restart`, `rejoin`, `raise-format` and `lower-format` from 1.0.1. Each step keeps its faults. The full matrix runs all from both |
| The spare of another release, iSCSI and authentication at activation, refused access commands, the fleet's fault run | | Still 1.0.1 |
| Audit, `nvme` mode and `use_iscsi_between_upgrade_and_rollback` | | Still 1.0.1 |
| Audit upgrades with iSCSI hosts | The current program, relabelled | The real 1.1.0 |
| The scenarios, the benchmark | Changed the protocol, and two of them the level | 1.1.0. `rollback.toml`, which upgrades, activates and rolls back, also runs from 1.0.1 |
| The campaign | Its downgrade lowered the level | 1.1.0. A new test downgrades a new array to 1.0.1 under load |
| The rest of `test_upgrade.py` and `test_fleet.py`, `test_cli.py`, the Linux NVMe guest | | 1.1.0 |

CI gives up faults at `stage`, `precheck`, `evacuate`, `restore-paths` and `rebalance` from 1.0.1 in `test_upgrade_steps.py`. The
audit still rolls back at each of them from 1.0.1, with pause limits. Without `level-1.img` its tests are skipped; after
`make test` that happens only in a tree without git history.

A model that did not write the change accepted it. The old tests would have converted no format. Every assertion remains,
each step keeps its index and so its fault, and the five steps that left 1.0.1 get the same faults from 1.1.0. The same model
accepted the other edits since 6b4acaf: those to `safety_rules_test.cpp` and the iSCSI campaign only move code into helpers.

## Tests that act within the notification delay

That model also read each simulator test that moves a volume or drains a controller. The 20 ms delay makes none vacuous: it
postpones only the catalog, and they depend on the shards' assignments. `WriteDelayedOnAnOldPathIsRejected`, which waits 10 ms
after its handover, now also asserts that the new owner's guard held the write.

One local run of the audit's `mixed` upgrade, without pause limits, had a wait of 30 s. It shared its CPU time with compilers, and
its client logged over 70 stalls of its own. With its own scheduler group and pause limits, that seed and four others had no
client stall, and waits of at most 135 ms. The first run's logs were not kept, so starvation of the client is an inference.

## Release 1.3.0

A model that wrote none of these changes read each change from a78577b to 489bba8 to a file that existed then in `tests/` or
`scenarios/`, and to the lab's campaign and verdict. It ran none of the changed tests. No pause limit, allowance or history check
changed, and `scenarios/` did not change. It wrote most changes to `tests/conformance/audit` itself, so those have no such review:
they add cases and checks, and keep the seeds, load and limits of the existing cases.

| Change | Reason | As strict |
|---|---|---|
| The simulator's default images offer mirror protocol 3 | They follow the product | **No.** Nothing simulated ran protocol 2 any more, which is the one beside 1.2.0. Since 9c52ba4, about a fifth of the seeds do, and since e1cdcc7 the mirror fuzzer does. The directed scenarios still do not |
| 35% of the seeds start on the level 3 image, and 20% of those without a cluster have a ring of a fixed size | New formats and episodes | Each seed is. The same number of seeds has fewer at level 2, and a seed number no longer gives its old schedule |
| New input of `UnreadableRecordOutsideTheVolumeDoesNotStallDestage` | The old one also committed a void record, which now invalidates the log | **Not shown.** It was not run without the fix that it protects |
| `KeepsSectorsAtomicBetweenThreads` is deleted | `DriveFile` has no locks now | Yes. `ExcludesOverlappingCommandsOfDifferentReactors` checks the scheduler's exclusion in both directions, deterministically |
| `FaultyDrives` never executes a command inline | Its gates must hold every command | Not for the inline path on tmpfs, which is left to the simulator, the fuzzer and labs in memory |
| `WithholdsTheNewHoldersDataFromASlowRead` awaits the write after the read | The write is now ordered behind the read | Yes. The read must still be `fenced`, and the write's status is now checked |
| The flush test expects 52 operations instead of 2 | 50 FUA writes pass the same gate | Yes. 51 flushes still share two syncs |
| `StopReadingBeyondTheBufferLimit` alternates two offsets; a fencing test awaits its deallocation | Equal writes are merged; the start is asynchronous | Yes |
| Simulated writes take effect late, and FUA writes are visible before they are durable | The enclosure is asynchronous | Stricter |
| Simulated work delays its reactor, and 1 ms in a callback fails the run; debug checks are on; corruption includes the cache's magic; a skip fails CI | | Stricter |
| `HostNode::may_fail_read` | Level 3 must report lost blocks | Yes. It is set only during injected drive damage, and only for the damaged pages |
| `mark_cache_intact` has no effect in a boot whose cache was overwritten | A new fault | Yes. Other faults are unaffected |
| Seeds end with further episodes; `keep_firmware` replaces two kinds of fault | Journal damage, power losses and swapped files | Yes. The original episodes run first, with all their kinds |
| The campaign test has more cycles with the same seed | New kinds | Yes. Each kind still runs once, in another order |
| `revoke_and_resize_during_cut` awaits only its victim's NVMe paths during the cut | The restarted controller's iSCSI portals are closed by design | Yes. All paths must return after the cut, and every check remains |
| `host unmap` and `host remove` get `--force` | They now refuse a connected host | Yes |
| The level 1 image must be older, instead of older by 1; an upgrade ends at the highest mirror protocol, instead of 2 | Protocol 3 | Yes |
| `test_access.py` waits for its log lines | Logging is asynchronous | Yes. It looks for secrets once the last request's line is present |
| The package test expects a third secret | `dyad enroll` rotates | Stricter. The retired machine must be refused |

The other edits add tests, rename identifiers, move code or follow an interface.

## From e292870 to 3d17545

A model that wrote none of these changes reviewed each change to a file that existed at e292870 in `tests/` or `scenarios/`, and to
the lab's campaign and verdict. It read the source and ran nothing. No pause limit or history check changed, and neither did
`scenarios/` or `lab/history`.

| Change | Reason | As strict |
|---|---|---|
| A starved reactor's slowdown ends within 500 ms if it is under 150 ms (0708b41) | It lowers the capacity below the offered load | **No.** The fault is new, but this shortens it. The detector needs 350 ms to 1.4 s, so few seeds reach its verdict on such a thread. `end_slowdowns` also ends every other reactor's slowdown, however severe, even in a later episode. It should end only its own, and only one that the detector tolerates |
| `UnprovenWriteIsReturnedForARetryAndNeverExecuted` now uses a keep-alive timeout of 1 s | Other hosts' writes are held for 4 s | **Only for that host.** No test in the file reads back the rejected write of a host with a long timeout, which is the one that the front end resubmits. It should be read after a late proof |
| A host that ignores a probe is disconnected after 9 s, not 1.15 s | `proof_timeout` is 5 s, for hosts that poll their events | Yes, for the new limit. The first write's status and the loss of TBKAS are now checked |
| New arrays, and so most system tests and the audit's default profile, have format level 3 | They follow the product | Each test is. **Level 2 has less coverage**, although every upgrade runs on it until activation: `test_promises.py` keeps one case with that profile, and the upgrade scenarios none |
| `are_connected` is false for an impaired link | New faults | Yes for every old fault. But any impairment counts, even a delay of 1 ms: it suspends the pause check if the other controller is down, and on the mirror link it enables a cut host's keep-alive allowance. Mild ones should not count |
| Lost segments are resent after 200 ms and then at doubling intervals, instead of within 200 ms of the repair | Linux's timers | Stricter: connections recover later, and delayed writes arrive later. Seeds have new schedules |
| `has_media_error` accepts a path error that follows a media error | After the last retry, a read ends with any status | Yes. It still needs an unrecovered read error and `may_fail_read`. Path errors alone still fail the run |
| The iSCSI client's `receive_reply` answers pings and skips asynchronous messages | They may precede any reply | Yes. `finish_command` already did both, and every assertion remains |
| `OldOwnerNotifiesHostsOnceTheNewOwnerHas` pauses b before a reports the handover | It establishes b's late start | Yes. The limits of 19 and 4 ms are unchanged |
| `PauseCheckFailsWhenAHostStaysOnASilentPath` idles for 100 ms before the cut | An admin command in flight would end the path | Yes. It requires the same violation within 3 s |
| `edits_test.cpp` expects 5120 bytes instead of 8192; the random edits set level 2 | The defaults are 512-byte blocks and level 3 | Yes. Rounding to 4 KiB is no longer checked there |
| `test_cli.py` ignores `used_bytes` | The field is new, and is reported late | Yes. Every older field is compared |
| `test_lost_data_fails_the_run`, `test_status_names_firmware_that_cannot_read_the_format_level` and the damaged journal test set level 2 | It was their level before | Yes. They say nothing about level 3 |
| A failed drive fails 2 of 24 reads at level 3 | It also holds checksums | Yes. The count is exact, and level 2 keeps 1 of 24 |
| Activation under the previous enclosure must fail | Level 3 needs the current enclosure | Yes. The restarts and the verified load remain |
| The channel test flips payload bits of every frame | Page data now has a checksum | Stricter |
| The mirror fuzzer closes its session instead of timing it out | The timeout moved to `FailureDetector` | Yes |
| The campaign test has 20 cycles with the same seed | The new kind `revoke-access` | Yes. Each kind still runs once, in another order |
| The package test declares its batteries, and a reboot empties shared memory | The default installation has no battery | Stricter. The default must now survive a total power loss |

The other edits add tests, move code or follow an interface.

## From 39e1dbe to 9921cd2

A model that wrote none of these changes read the diff of `tests/` and `lab/scenario/`, and ran nothing. It did not see the
output of the failed runs. No pause limit or history check changed in that diff.

| Change | Reason | As strict |
|---|---|---|
| A starved reactor's slowdown ends within 1 s if it is under 125 ms, and no longer ends the others | Seeds failed with lasting ones; the detector tolerates them of a solo owner | Stricter than 0708b41 (150 ms, 500 ms, every reactor). **Not as strict as the lasting fault that failed.** The detector tolerates 125 ms only if `may_have_common_cause`, and otherwise about 23 ms, but the injector shortens the fault in every process and state. The target for a starved I/O thread has no such exemption. The slowdown should last wherever the lower tolerance applies, and elsewhere last with the data checks on; the solo case is a missed target |
| The benchmark scales the `iodepth` of neighbor hosts with `--scale` | `test_benchmark_reports_the_bulk_writes_of_neighbor_hosts_separately` exceeded the pause limit at scale 0.01 | **Only for large requests.** For those the test was wrong: 8 requests of 300 KiB are 2.5 MB, and 250 ms of the spare drive rate is about 1.4 MB. But the depth is now 1 where 4 would fit, and the limit for small requests holds at any depth, which this test no longer checks. `flood`, whose requests are 4 KiB, also drops from 128 to 5 at that scale. Scale 1 is unchanged. A case should keep depth 8 and apply the limit to small requests, and `flood` should keep its depth |
| `HostThatIgnoresAProbeIsDisconnectedAndGetsNoTbkas` reads the block back | The previous review | Stricter. It reads after a disconnection; the read after a late proof that the review asked for is not in this diff |
| `DelayedKeepAliveDoesNotReleaseAWriteAfterItsDeadline` takes the events from `request_event` | One call replaces two | Yes. It expects the same probe, and the write must still be held until the next answer |
| The campaign kind `revoke-access` is now `revocation` | A step has the old name | Yes. Its function and its index among the kinds are unchanged, and so are the seeds' schedules |

The other edits add a test, reformat code or raise the free space that a run requires.

## The first fixes after 3f144f6

An independent model that wrote none of these changes read them. It did not run the tests. A fault test's limits, timing,
workload and seed must not change, and a wrong test is replaced by one as strict.

No limit, timeout or seed number changed. One check is less strict: the fuzzer's host may now retry one aborted request
after a compare-and-write. Two fault tests have another workload, and the campaign's seeds select other faults.

### Changed workloads, faults and checks

| Test | Change | As strict? | Why |
|---|---|---|---|
| Fuzzer, `ShardFixture::execute_request` | Retries one `aborted` request | **No**, for inputs with a compare-and-write; otherwise yes | An interrupted compare-and-write now holds its range, so a request behind it can expire. That used to fail the check. A first version allowed the retry for every input, and was narrowed after this review. The data checks are unchanged |
| `Backlog.PassesThePauseCheckWhileItDrainsInOrder` | 480 writes instead of 400 | Yes, with another workload | The assertion on the excess only shows that the backlog is long enough. More writes must pass the same pause check and 10 s timeout. The author's measurement that 400 was marginal on the old code too was not repeated |
| `JournalDamage.KilledReplayOfDiscardsKeepsItsProgress` | Submits its 300 discards together, and asserts that none is checkpointed | Yes, with another workload | Sequential discards now cause an earlier checkpoint, which left too few to replay. The kill point and all assertions remain |
| `JournalDamage.CacheWithAVoidCommittedRecordIsResynchronized` | Also destroys the commit mark and the index entry | Yes | It needs a record that looks torn, and relied on the missing mark, which was the bug. The assertions remain, and `JournalTail` covers damage under an intact mark |
| `SectorWriteLosesAnUnreadableBlockOnlyIfTheErrorLasts` | Replaced by `SectorWriteWaitsForItsUnreadableBlock` | Stricter | It expected a loss after a 6 s fault. Its replacement requires the old data after 20 s |
| Simulator campaign, `SeedRun` | A drive outage in 15% of the seeds that have no cluster | Yes, but not seed for seed | Existing episodes keep their probabilities and checks. The new draw precedes the home, journal and corruption episodes, and so shifts their random values. Read errors are allowed only inside the new episode, which ends by reading everything with none allowed |
| Fuzzer, mirror targets | Adds protocol 4 and its messages | Yes | The checks remain. Each older protocol gets a third of the inputs instead of half. `forward_start` is sent only through a mutated type, so its coverage is low |
| `KeepsAnAddressUntilTheArrayIsRedundant` | Replaced by `KeepsAnAddressUntilThePartnerCanServeIt` | Yes | The policy changed on purpose. It checks three states that keep the address, and the return delay to 1 ms. Adoption after a lost carrier now waits 1 s, and is in `IgnoresAShortLossOfTheCarrier` |
| `KeepsAnAddressInIsolationUntilThePartnerIsHeard` and its fixture | Adopts through the policy; adds a clock and local readiness | Yes | The policy now has state. The assertions remain |
| `test_addresses_return_after_every_process_of_the_holder_is_killed` | Cuts the mirror link until after the kills | Yes | Otherwise the address could return before the fault. The kills and waits remain |
| `test_access_states_follow_a_move_and_a_drain` | The second session sends commands during the wait | Yes | It relied on a silent session counting as a path, which was the bug. The assertions remain |
| `test_registration_does_not_pass_to_the_next_iqn_of_its_host_entry`, `test_session_ends_on_reinstatement_and_on_a_new_iqn` | `set-iqn` gets `--force` | Yes | The command now refuses a connected host. The change and the assertions remain |
| `FailedSaveKeepsTheLiveCacheForARetry` | Reopens the cache before the fault | Yes | The watcher would now recreate the reserve during the injection. The failure and the assertions remain |
| `test_initialization_never_overwrites_data_and_can_be_repeated`, the package's test of an upgrade, a rotation and a replacement, `NamesTheCauseOfABadRequestAndChangesNothing` | One more refusal each | Stricter | Nothing was removed |

### Harnesses and fault injectors

| Test | Change | As strict? | Why |
|---|---|---|---|
| `DYAD_FORBID_SKIPS` in conftest.py | Exempts expected failures | Yes | Open bugs need such tests. No existing test was marked, and a skip still fails |
| Lab's `FailureMonitor` | Reports a boot retry as a failure | Yes | Those failures no longer appear as errors of the supervisor |
| History format, reader and writer | Blocks are numbered | Stricter | The checker refuses a history with a missing inner block |
| `EnclosureNode`, `HomeFaults` | Failed drives, bad sectors, overwrites and `allow_all_losses` | Yes | All are off by default |
| `HomeScenario` | Moved to a header | Yes | Identical but for `inline` |
| `JournalPoolTest` fixture | Waits for the whole scan, not its first record; new helpers | Yes | The wait's bound and the assertions remain |
| iSCSI initiator and scripted hosts | Immediate commands, path removal, a shared machine and recorded outcomes | Yes | The defaults keep the old behavior |
| `Administrator`, `FakeArray`, `MemoryVolumes`, `CurrentCatalogSource`, `crash_on_volume` | Follow new signatures, or gain optional parameters | Yes | No check changed |

The other modified files only gain tests.

## The fixes after 48cef90

An independent model that wrote none of these changes read them. It did not run the changed tests.

| Test | Change | As strict? | Why |
|---|---|---|---|
| Simulator, `check_pause` and `starve_reactor` | Mild slowdowns no longer end within 1 s. Seeds excuse any pause while a controller has one and the array is not redundant | Not then; stricter now | The exemption had no bound, and hid [a bug](../bugs/slow-solo-owner.md). It has since been removed, and the slowdowns still last |
| Audit, `replace_open_drive_files` | The enclosure may accept the copies at format level 3 | Not then; strict again now | The refusal depended on a race, and the test did not check that no change count advanced. It now does |
| `limit-delays-other-volume.sh` | 2,240 writes instead of 640, on larger volumes | Yes, with another workload | The old load now passes. The case shows the remaining bug with the same limit |
| Audit, `kill_during_resync` | A retry writes its backlog with fast drives | Yes, with another workload | The fault still requires an observed resync on slow drives |
| `AccessPattern` | Reads and writes rotate over the volumes separately | Stricter, but not seed for seed | Alternating jobs wrote to only half of the volumes |
| `Network::are_connected` | A mildly impaired link counts as connected | Stricter | The pause limit now applies to it |
| `test_hosts_that_never_read_leave_memory_for_another_host` | `in-capsule-write` is no longer an expected failure | Stricter | Its bug is fixed |
| Campaign, `upgrade-rollback` | Activates the format again after the rollback | Yes, with another workload | Later cycles run at level 3 instead of level 2. The faults and limits remain |
| Lab's `fill-cache` | Without a battery, it has no throttle and ends after 1 s without growth | Yes with a battery | Without one, the step did not prove a full cache. It now does |
| The guest's database test, measure_pauses.py | Boot without the NVMe rules instead of removing them | Yes | udev could still apply removed rules. The assertions remain |
| `test_host_options_apply_to_any_spelling_of_its_name` | Expects a refusal, then passes `--force` | Stricter | The other assertions remain |
| The tests of the console's refused rollback, the connect script and the full campaign | One more check each | Stricter | Nothing was removed |
| `run_enclosure_on_wrong_media`, `ScriptedIscsiHost`, `create_array_with_unsavable_cache` | Optional parameters, and an extracted set-up | Yes | The defaults keep the old behavior |
| Eleven cases of fixed bugs, and `start_iscsi_writer` | Deleted | They were expected failures | Each has a regression test, but only two of those use real processes |

The other modified files only gain tests or the `--no-battery` option.

## The fixes after 459ba90

An independent model that wrote none of these changes read them. One check is less strict, and five tests cover less or something else.

### Less strict or narrower

| Test | Change | As strict? | Why |
|---|---|---|---|
| Simulator, `check_pause` | A command that is issued while one from before the end of a fault is outstanding is due 2 s after that fault, if that is later than 1 s after its issue | **No** | In [seed 986](../measurements/failing-seeds.md), the array counted as settled with a backlog from a fault. By the author's count, three overloaded seeds pass only with the change. The new limit keeps the promise of 2 s after a failure, and affects only the first second after a fault. But it does not check that the command queues behind that backlog: a stuck read of another host now passes for up to 2 s. Two tests bound the rule |
| `FormatChange.PauseAfterAnyTransactionOfARollbackRestoresTheJournal` | Sends the rollback and its pause to one controller, which alternates | Yes, with a **narrower** workload | The other controller may not know of the rollback yet, and then refuses the pause. The test no longer sends a pause there. Its assertions remain |
| `DrainedControllerTakesOverOnlyFromAnOwnerWithNoHostPath` | Split in two. A host that is cut from the owner must now cause a takeover within 2 s, where it had to cause none | Yes, for **the new policy** | It asserted [an indefinite wait](../bugs/drained-controller-takes-over.md). An extra path alone must still cause no takeover for 8 s |
| `BlankHeadersBeforeContentsAreDamage`, `UnreadableSegmentMayFillAGapInTheCache` | Each also destroys the segment's first group before it expects damage | Yes, with **more damage** | The scan now searches such a segment. The first test requires the intact record for its old input. The second no longer has its old input |
| `WriteForAFailedDriveAfterTheAnnouncementSurvivesAPowerLoss`, which is new | After it failed, it waits for 1 s between the power loss and the drive's repair | Yes at level 3, with **other timing** | An immediate repair let [a pending commit of level 2](../bugs/withdrawn-rollback-loses-writes.md) complete, and that level does not survive a power loss. No test has that sequence now |
| `ghost-write-with-long-keep-alive.sh` | Became `ghost-write-with-different-retry.sh`, without the identical retry | It is an expected failure for **the rest** of the bug | `test_delayed_write_is_refused_until_its_host_retries_it` has the old sequence. The case had left `make test`, and was put back after this review |

### As strict or stricter

| Test | Change | As strict? | Why |
|---|---|---|---|
| Simulator, `check_pause` | The seeds no longer excuse a mildly slow thread | Stricter | Its bug is fixed |
| Audit, `replace_open_drive_files` | It requires the refusal if a count of an original has advanced, and forbids it otherwise | Stricter | No write succeeds after the renames now, so an exact copy can be current |
| Lab's `fill-cache` | Without a battery, it raises the drives' rate for the fill, and waits for 97% as with one. The benchmark's event then requires a full cache | Stricter | The plateau proved no full cache. The drives are faster only during the fill. No test runs this combination. Of four runs with a crash at scale 0.01 on a shared 32-core VM, all filled the cache, and one waited 1,562 ms in the failback while the VM was saturated |
| Lab's `fill-cache` | Without a battery, the raised rate falls again while dirty data does not grow | Yes | At a fixed rate, [the step never ended](../bugs/fill-cache-never-ends-without-batteries.md) at larger scales |
| `FormatChange` scenarios | Volume 2 has one more block, which the workload omits | Yes | The workload could overwrite the block that the power loss check reads back. Its own range is unchanged |
| Three `NvmeGhostWrite` tests of new associations | Wait for 100 ms after the Connect | Yes | A Connect is now a proof, and these tests need a write without one. The assertions remain |
| `JournalGap.LongGapInARingIsDamage` | Its body is a function | Yes | It has the same gaps and capacity |
| `run_enclosure_on_wrong_media` in the seeds | Half of the swaps pause a controller, and a copy may lack only a commit | Stricter, but not seed for seed | Those copies are now detected. Enclosure protocol 1 keeps the old workload |
| `KnownIssue.ResumedControllerUsesAnOldEnclosureCopy*` | A regular test, with the same 40 seeds | Stricter | Its bug is fixed |
| `HomeFaults` | Table faults can hit either copy | Yes, but not seed for seed | The table has two copies |
| `ControllerNode`, `EnclosureNode`, `MemoryFirmware` | `may_refuse_enclosure`, an unsavable cache, a hung drive, and failing labels and directives | Yes | All are off by default |
| `EnclosureNode`, `MemoryEnclosure` | The drives report holes | Yes | Tests select drives without them through enclosure protocol 1 or `reports_holes` |
| `test_failed_drive_fails_only_reads_whose_data_it_holds` | 1 of 24 reads may fail at level 3, not 2 | Stricter | The table has two copies |
| `test_small_requests_keep_the_pause_limit_beside_a_restore_at_depth_8` | Only a pause is an expected failure | Stricter | Any failure was excused. It still cannot fail on a pause |
| `test_unauthenticated_queues_cannot_lock_out_a_host` | The first 1,024 queues are discovery queues | Stricter | The handshake timeout could close the oldest instead of the limit |
| Two tests of returning addresses, and the fixture of `TakeoverPolicyTest` | A single-path host uses an adopted address | Yes | A mirror cut alone no longer keeps the addresses. The faults and waits remain |
| Tests of the fleet's and the limits' exit codes, and of a spare's firmware | Expect exit code 2 for an invalid value, and the precise cause | Yes | The product changed on purpose, and each value is exact |
| `test_shutdown_stops_a_controller_that_cannot_save_its_cache` | Waits for both supervisors | Stricter | It starts both again next |
| `ScrubAddsTheDigestToAnEntryOfEarlierFirmware` | Decodes the stored sector with `merge_copies` | Yes | Its own decoding would take the new placeholder for a digest |

The other modified files only gain tests, move a set-up into a function or rename a test.

### Deleted cases

Each was an expected failure on real processes. Only the first three regression tests use real processes.

| Case | Regression test |
|---|---|
| `failback-prefers-adopted-ports` | `test_adopted_port_is_not_preferred_for_a_volume_of_its_owner` |
| `lost-drives-read-as-zeros` | `test_blocks_are_lost_with_the_drives_of_the_upper_map_nodes` |
| `old-store-exposes-other-volume` | `test_accepted_old_store_revives_no_volume_whose_extents_were_reused` |
| `isolated-controller-holds-multipath-io` | `IsolatedControllerRedirectsAHostThatLoggedInJustBeforeThePartnerFailed`, `IsolatedControllerEndsTheSessionOfAHostThatItNeverSawAtThePartner` |
| `long-ring-gap-ends-log` | `GapOfAnyLengthInASparseRingIsDamage` |
| `lost-write-with-embedded-crc` | `VersionsThatEndInTheirOwnCrc32cMatchOnlyTheirOwnEntries`, `StaleRecordDataTest` |
| `mirror-cut-before-hosts-connect` | `ReturnsAnAddressWithoutAMirrorSessionIfNoHostReachesTheHolder` |
| `overdue-writes-take-cache-floor` | `OverdueLargeWritesRestoreAndKeepTheFloor` |
| `recent-drive-copy-loses-write` | `RefuseADriveThatLacksOnlyTheLastWrite` |
| `table-sector-loses-64-blocks` | `DestroyedOrStaleCopyLosesNoBlockAndIsRepairedByTheScrub` |
| `withdrawn-rollback-loses-writes` | `WriteForAFailedDriveAfterTheAnnouncementSurvivesAPowerLoss` |
| `write-and-checksum-both-lost` | `LostWritesOfABlockAndOfEitherCopyCauseAMediaError` |
| `zeroed-map-nodes-revive-data` | `ZeroedMapRoot.WithAZeroedChildRevivesNoDiscardedData` |
| `zeroed-segment-looks-unused` | `SegmentDamage.ContentsAfterTwoZeroedStartsAreDamage` |

## Races in the system tests

CI failed once in `test_isolated_holder_yields_to_a_machine_without_the_service`. The system tests were then read for races, and
repeated on one or two cores of a 32-core VM, with and without competing processes. No limit or assertion changed.

| Test | Race | Change |
|---|---|---|
| `signal_program`, `kill_portal_service` | `restart` returns before `dyad-portals` runs. The lowest process ID can also be a child's, once IDs wrap | They wait for exactly one such process, and for the killed service's exit |
| `test_blocks_are_lost_with_the_drives_of_the_upper_map_nodes` | In `lab down`, one controller may take over before it stops. The volume then needs its journal, and a segment on replaced drives now counts as damage. A forced takeover failed it every time | The enclosure stops first, so the volume stays `mirrored` |
| Three tests that wait for a clean cache after a job | A report from before the job's last writes satisfied them (from reading) | `wait_until_writes_are_destaged` also counts the writes |
| `test_monitor_connects_a_controller_that_was_down_at_boot` | A stalled guest reconnects, so a path is briefly not live (from reading) | It waits for the same states |
| `test_discard_returns_its_drive_space`, `test_full_file_system_holds_writes_until_a_discard`, `test_batteries_are_ignored_once_the_cache_file_system_is_read_only` | None, but they failed on 32 cores: the sizes of the cache file and of the written journal pool depend on the core count | `cores=1`, as on CI's machine |

`taskset` alone does not confine a lab, which counts the online CPUs and pins its threads. These runs also mounted a file with `0-1`
over `/sys/devices/system/cpu/online`, in a private mount namespace.

With one core shared with a busy loop, four audit cases exceeded their pause limits, while their Python client logged stalls of up to 0.39 s. The limits remain.

## The changes since 6220d46

A model that wrote none of them read each change to `tests/` and `lab/` up to 5854bfb. It ran only the tests that it changed, and no mutants.
No seed or file in `scenarios/` changed, and no pause limit was raised. Every new test has an assertion that depends on the product.

| Test | Change | As strict | Verdict |
|---|---|---|---|
| `ScrubRestoresTheChecksumsOfOtherVolumes` | None, but its rollback no longer drops the checksums, so it passes without a scrub | No | Restored by `RollbackBesideFailedLabel.ScrubRestoresTheDroppedChecksums` |
| `test_failed_drive_fails_only_reads_whose_data_it_holds` | Its wait counts the writes, but no longer required `redundant` | No | Restored: it waits for both |
| `HungDriveOfTheJournalPoolStopsAllWrites` | 350 writes must each take under 2 s, and one over 500 ms. The 3,000 writes remain an expected failure, with a timeout of 10 s | Yes | Accepted: the workload and its README row remain. The passing test checks the shared set-up. The bug is only partly fixed |
| `UndoesARollbackWhoseImageFailsItsTrial` | It required the bug. Its replacement checks the primary after each exit, for three kinds of failure | Stricter | Accepted |
| The enclosure fixture | `drain_timeout` is 1 h | Yes | Accepted: the existing tests keep the unbounded drain that they assert. `HungWrite` tests the expiry, and `HungDrive` the default of 500 ms |
| `test_holder_announces_the_return_to_a_machine_without_the_service` | It heals the mirror link to cause the return | Yes | Accepted: the earlier return was the bug. The assertions remain, and a new one shows that the service is still down. No system test now has that announcement without a mirror session |
| The slices tests | The data of the new `LargeWriteOutcome` repeats no pattern | Yes | Accepted: `InterruptedSlices` is as at 6220d46 |
| `test_blocks_are_lost_with_the_drives_of_the_upper_map_nodes` | The enclosure stops first | For the map | Accepted: the assertions remain. The outage that it avoids is real, and now has a README row |
| `signal_program`, `kill_portal_service`, the other waits for a clean cache | They wait for more conditions | Yes | Accepted |
| Three tests with `cores=1` | Their sizes depend on the core count | Yes | Accepted: no assertion changed |
| `fill-cache` | Without a battery, the drives' rate varies, up to the former one | Yes | Accepted: 97%, the timeout and the pause limit remain, and so does the rate with a battery. Results without a battery are not comparable with earlier ones |
| `drained-controller-holds-writes.sh` | Deleted with its bug | Yes, in the simulator | Accepted: two `AccessStates` tests require BUSY within 2 s. No test has real processes |
| `AnnouncedRollbackEndsTheJournal*` | Protocols 5 and 4 replace 4 and 3 | Yes | Accepted: it checks both sides of the boundary. A new expected failure shows the gap at 4 |
| Five more expected failures: a hung write, a withdrawn rollback, a stale node, a failed leaf drive, a stale cache | They must now pass | Stricter | Accepted: each remaining trigger has its own test |
| `LargeWritesPassForwardedBulkReadsInAFullCache` | The limit is 1 s instead of 2 s | Stricter | Accepted |
| `test_only_matching_secrets_connect`, `WriteForAFailedDrive*`, the helpers of `HomeScenario` | More assertions or cases, or moved code | Yes | Accepted |
| Fuzzer, mirror targets | Adds protocol 5 | Yes | Accepted: each protocol gets a quarter of the inputs instead of a third |

One new test depends on a race to detect its bug: `test_rollback_waits_for_the_blocks_of_a_replaced_drive` also passes if the scrub reports a block before the rollback begins.
