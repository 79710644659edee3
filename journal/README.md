# Journal

Each entry records a problem, the options with their numbers, and what failed. It describes the code
of its time: the [documentation](../README.md#documentation) describes today's, and the
[known issues](../docs/known-issues.md) list the open bugs.

`scripts/generate-journal-index` writes this page from the first line of each entry.

## Decisions

Why a part has its design, and which alternatives were rejected.

- [Accepting the loss of three drives](decisions/accepting-lost-drives.md)
- [One admission policy](decisions/admission-policy.md)
- [Adoption of journaled pages](decisions/adoption.md)
- [Asynchronous drive I/O](decisions/asynchronous-enclosure.md)
- [An audit log that a flood cannot flush](decisions/audit-log.md)
- [Backups and copies are ordinary volume requests, and the client holds the stream](decisions/backup-streams.md)
- [Moving work off a saturated core](decisions/balancing.md)
- [Filling the cache of an aged pool](decisions/benchmark-profiles.md)
- [The block map: runs of copy-on-write trees, merged by range](decisions/block-map.md)
- [Bounded work on a shard](decisions/bounded-work.md)
- [Build time and the debug tier](decisions/build-time.md)
- [Cache space and journal layout](decisions/cache-and-journal.md)
- [Configuration files](decisions/configuration-files.md)
- [Congestion is not failure](decisions/congestion.md)
- [A volume converts by a copy and one switch](decisions/copy-then-switch.md)
- [Rotating credentials without a pause](decisions/credential-rotation.md)
- [Only a current configuration gives a final answer](decisions/current-configuration.md)
- [Damaged or torn journal records](decisions/damaged-journal-records.md)
- [Design review](decisions/design-review.md)
- [Drive health, the rebuild and the scrub](decisions/drive-health-and-rebuild.md)
- [The enclosure's commit path at format level 4](decisions/enclosure-commit-path.md)
- [The enclosure's data path and rate cap](decisions/enclosure-data-path.md)
- [Fencing in a multi-core enclosure](decisions/enclosure-fencing.md)
- [Copies of the enclosure's store](decisions/enclosure-store-copies.md)
- [One event loop on two pollers](decisions/event-loop.md)
- [Closing a killed controller's sockets before its memory is unmapped](decisions/exit-guard.md)
- [The failure detector](decisions/failure-detector.md)
- [The fault campaign](decisions/fault-campaign.md)
- [Where a fleet rollout keeps its state](decisions/fleet-state.md)
- [Fuzzing the parsers](decisions/fuzzing.md)
- [Ghost writes](decisions/ghost-writes.md)
- [Shared syncs for FUA writes](decisions/group-sync.md)
- [Checking retried and zeroing writes](decisions/history-checker.md)
- [Holding I/O on the last controller, and limiting silent hosts](decisions/holding-io.md)
- [Checksums and the allocation map](decisions/home-store.md)
- [Where host reservations live](decisions/host-reservations.md)
- [Idle loops count as iowait](decisions/idle-iowait.md)
- [Importing a certificate without locking clients out](decisions/imported-certificate.md)
- [The iSCSI front end](decisions/iscsi-front-end.md)
- [The mode `journaled` and the journal pool](decisions/journal-pool.md)
- [The journal of format level 4 is a stream of short stripes](decisions/journal-stream.md)
- [Keyed records, and transactions that carry only changes](decisions/keyed-records.md)
- [The lab's CPUs and the link proxy's limit](decisions/lab-cpu-placement.md)
- [Making format level 4 the default](decisions/level-4-default.md)
- [Format level 4 on a disk](decisions/level-4-on-a-disk.md)
- [The Linux guest and the host settings](decisions/linux-guest.md)
- [The live cache](decisions/live-cache.md)
- [A log that cannot stall a service](decisions/log-relay.md)
- [The management API inside the controller](decisions/management-api.md)
- [A quiet volume beside a flood](decisions/noisy-neighbor.md)
- [DH-HMAC-CHAP](decisions/nvme-authentication.md)
- [The round trip that proves an NVMe host's liveness](decisions/nvme-liveness-probe.md)
- [Bounding the NVMe target's memory](decisions/nvme-memory-budgets.md)
- [Release 2.0 runs beside 1.3.0 and nothing older](decisions/oldest-supported-firmware.md)
- [One image for every component](decisions/one-image.md)
- [Ownership: one compare-and-swap and one loop](decisions/ownership.md)
- [Parallel CI](decisions/parallel-ci.md)
- [Partitions own the storage, and the planner moves them with their volumes](decisions/partition-ownership.md)
- [Destage, collection and space in a partition](decisions/partition-store.md)
- [The record format of level 2](decisions/pattern-records.md)
- [The simulator's pause check under overload](decisions/pause-check.md)
- [The journal pool's preallocation and capacity](decisions/pool-capacity.md)
- [Portal takeover](decisions/portal-takeover.md)
- [One barrier for every revocation](decisions/revocation-barrier.md)
- [The marker names the root](decisions/root-marker.md)
- [Roots and the segment table](decisions/roots-and-segment-table.md)
- [Encrypting the saved cache](decisions/saved-cache-encryption.md)
- [One scheduler replaces the admission policy](decisions/scheduler.md)
- [Encrypting secrets on the drives, and retiring a machine](decisions/sealed-secrets.md)
- [Shutdown, and recovery with data loss](decisions/shutdown-and-recovery.md)
- [Snapshot barriers and the version catalog](decisions/snapshot-barriers.md)
- [A snapshot is one transaction after its barriers, and a deleted volume stays a volume](decisions/snapshot-control-plane.md)
- [Space by version, and one rule for a full pool](decisions/space-accounting.md)
- [The store's interfaces, and its stripes](decisions/store-interfaces-and-stripes.md)
- [Cache files that change under a controller](decisions/swapped-cache-files.md)
- [Telemetry: where to measure, and where to keep events](decisions/telemetry.md)
- [Changes to fault tests](decisions/test-changes.md)
- [Solo writes, resync order, dirty level and dedicated CPUs](decisions/trade-offs.md)
- [The upgrade state machine](decisions/upgrade-state-machine.md)
- [Slices of large writes, and the turn of a retry](decisions/write-slices.md)
- [Wrong and old enclosure files](decisions/wrong-enclosure-files.md)

## Measurements

Benchmarks, profiles and test campaigns, with their methods and results.

- [The baseline](measurements/baseline.md)
- [Checksums and copies of a page](measurements/checksums-and-copies.md)
- [A clean installation](measurements/clean-install.md)
- [Cost of the fixes after 3f144f6](measurements/cost-of-the-fixes.md)
- [PostgreSQL through drive failures and a controller swap](measurements/database-through-drive-faults.md)
- [The first runs at full scale](measurements/dedicated-cpus.md)
- [Drive faults beside the reference load](measurements/drive-faults.md)
- [Seeds that exceed a pause limit](measurements/failing-seeds.md)
- [Snapshots, transfers, conversion and the main job at full size](measurements/features-at-full-size.md)
- [The independent audit](measurements/independent-audit.md)
- [Format level 4 at full size](measurements/level-4-at-full-size.md)
- [The first runs of format level 4](measurements/level-4-first-runs.md)
- [Format level 4 in memory: every event in three profiles](measurements/level-4-in-memory.md)
- [The seeds of format level 4](measurements/level-4-seeds.md)
- [The longest wait at full load](measurements/longest-wait.md)
- [The survivor's memory grows with failovers (measured, not changed)](measurements/memory-grows-per-failover.md)
- [Ten mixed workloads at full size](measurements/mixed-workloads.md)
- [Can the simulator fail?](measurements/mutations.md)
- [The overloaded seeds of format level 3](measurements/overloaded-seeds-at-level-3.md)
- [Measurements during the development of 1.3.0](measurements/round-3-measurements.md)
- [Separate machines](measurements/separate-machines.md)
- [The slowest cycles](measurements/slowest-cycles.md)
- [Waits beside restores that did not reproduce at a smaller scale](measurements/small-writes-fall-behind-restore.md)
- [Predicting whether one controller can carry the load](measurements/solo-capacity.md)
- [The store's commands, single copies and memory](measurements/store-costs.md)
- [What limits a survivor at format level 4](measurements/survivor-capacity.md)
- [Takeovers at format level 4, in memory](measurements/takeover-at-level-4.md)
- [The cost of an operation](measurements/throughput.md)

## Bugs

The symptom, cause and fix of each defect.

- [Slices of an aborted write committed after a later read](bugs/aborted-slices-commit-later.md)
- [A read missed a write whose command had ended](bugs/aborted-write-commits-later.md)
- [`--accept-data-loss` hangs running controllers](bugs/accept-data-loss-keeps-generation.md)
- [An accepted old store reused identifiers](bugs/accepted-old-store-reuses-volume-id.md)
- [An activation filled the drives' file system](bugs/activation-fills-file-system.md)
- [A resumed activation reached level 3 on an old enclosure](bugs/activation-on-old-enclosure.md)
- [An activation without drive capacity never ended](bugs/activation-without-capacity.md)
- [Adding a portal released the adopted addresses](bugs/added-portal-releases-adopted-addresses.md)
- [A return of the addresses hung a Linux host](bugs/address-return-hangs-linux.md)
- [All four paths failed together after a swap](bugs/adopted-paths-fail-together.md)
- [Other hosts' connections closed a valid discovery queue](bugs/authentication-burst-closes-discovery.md)
- [Three backlogs at format level 4](bugs/backlogs-at-level-4.md)
- [Reads waited for three drives without a named cause](bugs/blocked-reads-have-no-cause.md)
- [A boot that first saw an old store refused the right one](bugs/boot-remembers-an-old-store.md)
- [Limited volumes held the buffers that another volume's read needed](bugs/buffer-reserve-starves-command.md)
- [The campaign counted its own copy of the drives as a pause](bugs/campaign-counts-its-own-copy.md)
- [One host's READ CAPACITY loop stopped all writes](bugs/capacity-polling-stops-solo-writes.md)
- [Two link flaps reset every path](bugs/carrier-flap-resets-all-paths.md)
- [Nobody served addresses that were removed with the carrier](bugs/carrier-loss-with-address-removal.md)
- [`dyad check` passed a history with missing blocks](bugs/check-accepts-missing-blocks.md)
- [Clearing and setting an IQN changed its LUNs](bugs/clear-iqn-swaps-luns.md)
- [The collector spent its reserve while drives failed](bugs/collector-spends-its-reserve-on-failed-drives.md)
- [A failover aborted a COMPARE AND WRITE that had taken effect](bugs/compare-and-write-aborted.md)
- [Held commands were dropped](bugs/compare-and-write-dropped-from-hold.md)
- [A comparison starved behind slow commits](bugs/compare-and-write-starves-behind-commits.md)
- [dyad-portals deleted a configured address](bugs/configured-address-removed.md)
- [A partly done command got RESERVATION CONFLICT](bugs/conflict-after-partial-write.md)
- [The consoles showed a false state](bugs/console-false-state.md)
- [The console confirmed a rollback to other firmware](bugs/console-stale-rollback.md)
- [A crash in a handover crashed the partner](bugs/crash-in-handover-crashes-partner.md)
- [A volume created during a rollback made the array unbootable](bugs/create-during-rollback.md)
- [A log cursor's count underflowed](bugs/cursor-count-underflow.md)
- [A controller that had been cut off served an old copy of the drives](bugs/cut-off-controller-accepts-old-enclosure.md)
- [A damaged index block hid later commit marks](bugs/damaged-index-block-hides-commit-marks.md)
- [One damaged journal record stopped all writes of its volume](bugs/damaged-journal-record-blocks-all-writes.md)
- [A deletion ignored the partner's hosts](bugs/delete-ignores-partner-hosts.md)
- [A shard with no volume kept deleted data](bugs/deleted-data-in-pool.md)
- [The partner's busy volume kept deleted data in the pool](bugs/deleted-data-pinned-by-partner.md)
- [A drain beside a restore stops writes for seconds](bugs/drain-starves-large-writes.md)
- [A drained controller held an ALUA host's writes](bugs/drained-controller-holds-writes.md)
- [A drained controller took over from its healthy partner](bugs/drained-controller-takes-over.md)
- [A drained controller failed a new session's commands](bugs/drained-port-fails-new-session.md)
- [A drained controller and its partner fenced each other in turn](bugs/drained-takeover-loop.md)
- [A drive outage after a replay lost writes](bugs/drive-outage-after-replay-loses-writes.md)
- [A drive outage erased checksums](bugs/drive-outage-erases-checksums.md)
- [A drive outage reported lost blocks](bugs/drive-outage-reports-lost-blocks.md)
- [A failed drive under an empty segment kept a volume offline](bugs/empty-segment-fails-replay.md)
- [`dyad enroll` could replace a serving controller](bugs/enroll-skips-online-guard.md)
- [A repeated enrollment never rotated the secret](bugs/enroll-timeout-skips-rotation.md)
- [A failback made adopted ports optimized](bugs/failback-prefers-adopted-ports.md)
- [One failed drive failed reads of discarded blocks on healthy drives](bugs/failed-drive-fails-zero-reads.md)
- [A failed drive stopped the erasure of all others](bugs/failed-drive-stops-erasure.md)
- [A failed first update of the map lost sectors](bugs/failed-first-map-update-loses-sectors.md)
- [Commits behind a failed index write got no commit mark](bugs/failed-index-write-strands-commits.md)
- [A failed sync of a map node lost an acknowledged write](bugs/failed-map-sync-loses-write.md)
- [A read hung while a journal segment's drive was failed](bugs/failed-pool-drive-hangs-load.md)
- [A canary passed while its pause limit was suspended](bugs/failed-query-suspends-pause-limit.md)
- [A failed rotation kept the enclosure from starting](bugs/failed-rotation-prevents-boot.md)
- [A rolled-back image replaced the good one permanently](bugs/fallback-boots-rolled-back-image.md)
- [The fallback image served an enclosure that the firmware had refused](bugs/fallback-serves-old-enclosure.md)
- [False lost blocks refused a rollback](bugs/false-lost-blocks-after-activation.md)
- [A short failure of the loser's portal service ended a single-path host's I/O](bugs/fast-restart-returns-adopted-addresses.md)
- [A fenced controller with a slow control thread kept its hosts](bugs/fenced-controller-with-slow-control-thread.md)
- [Without batteries, the benchmark never filled its cache](bugs/fill-cache-never-ends-without-batteries.md)
- [Stored firmware depended on the distribution's C++ libraries](bugs/firmware-system-libraries.md)
- [A flapping drive erased a ring's descriptors](bugs/flapping-drive-erases-ring-descriptors.md)
- [A flapping mirror link could reset the rejoin's backoff](bugs/flapping-link-resets-backoff.md)
- [A fleet upgrade continued past an unreachable canary](bugs/fleet-passes-unreachable-canary.md)
- [A flood of writes stopped the rebuild of an array with few devices](bugs/flood-starves-evacuation.md)
- [`host set-iqn --force` skipped the LUN reuse guard](bugs/forced-iqn-change-reuses-lun.md)
- [A forwarded large write lost its turn in a full cache](bugs/forwarded-write-loses-its-turn.md)
- [A limited volume's requests kept a large one out of the forwarding window](bugs/forwarding-window-starves-large-write.md)
- [Free units stayed allocated in a full file system](bugs/free-units-stay-in-a-full-file-system.md)
- [Freed caches and secrets escaped `dyad node erase`](bugs/freed-files-escape-erasure.md)
- [A full file system blocked the discard that frees it](bugs/full-file-system-blocks-discard.md)
- [A delayed PREEMPT took effect after a report had shown that it had not](bugs/ghost-command-after-read.md)
- [A delayed write of a host without events overwrote a later one](bugs/ghost-write-with-long-keep-alive.md)
- [A delayed write passed before its host had enabled events](bugs/ghost-write-without-events.md)
- [A good drive looked like an old copy](bugs/good-drive-looks-old.md)
- [The guest kept a udev rule that the test had removed](bugs/guest-keeps-nvme-rules.md)
- [Releasing a held login crashed the controller](bugs/held-login-crashes-controller.md)
- [A short loss of the carrier resets adopted paths](bugs/holder-flap-resets-adopted-paths.md)
- [`dyad host connect` ignored a DH-HMAC-CHAP secret](bugs/host-connect-ignores-dhchap.md)
- [A host that booted during a swap kept paths to one controller (partly fixed)](bugs/host-never-regains-paths.md)
- [A host without events got path errors with no fault](bugs/host-without-events-gets-path-errors.md)
- [A hung drive delayed the takeover of every volume](bugs/hung-drive-blocks-takeover.md)
- [A hung portal service blocks its controller's addresses](bugs/hung-portal-service-blocks-own-addresses.md)
- [Immediate commands were unlimited](bugs/immediate-commands-hang-controller.md)
- [Paused connections kept megabytes of uncharged input](bugs/in-capsule-memory-growth.md)
- [An invalid value exited with 1](bugs/invalid-value-exit-code.md)
- [iSCSI hosts never caused a takeover, and delayed that of NVMe hosts](bugs/iscsi-hosts-never-cause-takeover.md)
- [Dead iSCSI sessions delayed a takeover](bugs/iscsi-sessions-delay-nvme-takeover.md)
- [An iSCSI write took effect twice](bugs/iscsi-write-executes-twice.md)
- [An isolated controller held a multipath host's I/O](bugs/isolated-controller-holds-multipath-io.md)
- [An isolated controller kept the healthy one's addresses](bugs/isolated-holder-keeps-addresses.md)
- [Without batteries, an overload stopped all writes](bugs/journal-backlog-stops-writes.md)
- [A replaced device hid a journal segment and its index](bugs/journal-index-shares-a-device.md)
- [Damage to the newest journal record looked torn](bugs/journal-tail-damage-looks-torn.md)
- [A Keep Alive shortened an association's deadline](bugs/keep-alive-shortens-deadline.md)
- [A large write starves in a full cache](bugs/large-write-starves-in-full-cache.md)
- [Without batteries, large writes waited for seconds](bugs/large-writes-starve-on-slow-syncs.md)
- [A late marker passed the root of the next holder](bugs/late-volume-marker.md)
- [An unknown field was accepted](bugs/lax-input.md)
- [Requests that their owner delays shared the forwarding window](bugs/limit-delays-forwarded-bulk-reads.md)
- [A limited volume's in-capsule writes pause their connection (partly fixed)](bugs/limit-delays-other-volume.md)
- [Reads of one block starved on a limited volume](bugs/limit-starves-identical-reads.md)
- [A held Compare failed other hosts' Compares](bugs/limited-compare-holds-scratch.md)
- [A busy path starved a write on another path](bugs/liveness-proof-starves-write.md)
- [`upgrade check` missed one hot volume](bugs/load-check-misses-hot-volume.md)
- [The load generator wrote to only half of the volumes](bugs/load-writes-half-of-volumes.md)
- [A local user could keep `dyad-portals` from starting](bugs/local-user-blocks-portal-service.md)
- [A very long gap in a ring ended the log](bugs/long-ring-gap-ends-log.md)
- [Lost data read as zeros after four drives were replaced](bugs/lost-drives-read-as-zeros.md)
- [Lost journal records were given up at about 3 per second](bugs/lost-journal-records-expire-serially.md)
- [A short last block stayed lost](bugs/lost-last-block-blocks-rollback.md)
- [A lost write of an ext4 superblock served its previous version](bugs/lost-write-with-embedded-crc.md)
- [The markers forgot a lost block](bugs/markers-forget-lost-block.md)
- [A masked portal service failed the package's upgrade](bugs/masked-portal-service-fails-package.md)
- [A mirror cut without hosts kept the partner's addresses](bugs/mirror-cut-before-hosts-connect.md)
- [A cut mirror link moves all paths to one controller](bugs/mirror-cut-moves-all-paths-to-winner.md)
- [A cut mirror link prevents a takeover for the hosts](bugs/mirror-cut-prevents-takeover-for-hosts.md)
- [A mirror cut ended the I/O of single-path hosts](bugs/mirror-cut-strands-single-path-host.md)
- [The monitor connected paths without the controller secret](bugs/monitor-omits-controller-secret.md)
- [A discard of many ranges outlasted its timeout](bugs/multi-range-discard-exceeds-limits.md)
- [A limit on a busy volume stalled the host's other volumes](bugs/new-limit-stalls-other-volume.md)
- [Without batteries, failovers beside a restore stop writes for seconds](bugs/no-battery-starves-large-writes.md)
- [NOT READY for a host with no other path](bugs/not-ready-without-other-path.md)
- [Writes behind paused input outlived a preempt](bugs/nvme-paused-writes-outlive-preempt.md)
- [An old drive passed after a second activation](bugs/old-drive-after-reactivation.md)
- [A session that had ended long ago made an isolated controller fail a host's only path](bugs/old-partner-session-fails-only-path.md)
- [A takeover from older firmware read every ring whole](bugs/old-ring-is-read-whole.md)
- [A spare with older firmware booted a defective image for ever](bugs/old-spare-defeats-automatic-rollback.md)
- [Two old spares looked like a wrong certificate](bugs/old-spares-wrong-cause.md)
- [An accepted old store exposed another volume's data](bugs/old-store-exposes-other-volume.md)
- [Overdue writes took the frames that a clean volume needs](bugs/overdue-writes-take-cache-floor.md)
- [The write that ends a stall was itself stalled](bugs/overwrite-cannot-end-bad-block-stall.md)
- [The sync of an overwritten drive succeeded](bugs/overwritten-drive-acknowledges-flush.md)
- [A package upgrade did not start `dyad-portals`](bugs/package-upgrade-omits-portal-service.md)
- [A paused rollback had no power-loss protection](bugs/paused-rollback-ends-power-loss-protection.md)
- [A failing pool creation blocked every takeover](bugs/pool-creation-blocks-takeover.md)
- [The last-path guard counted a silent session](bugs/portal-guard-trusts-silent-session.md)
- [`dyad-portals` needed a writable `/run/dyad-portals`](bugs/portal-service-needs-run-directory.md)
- [A restart of dyad-portals dropped the adopted addresses](bugs/portal-service-restart-drops-addresses.md)
- [A postponed replay freed a record's only copy](bugs/postponed-replay-frees-only-copy.md)
- [A preempt starved behind slow commits](bugs/preempt-starves-behind-slow-commits.md)
- [Two builds with mirror protocol 4 closed their session](bugs/protocol-4-closes-mirror.md)
- [A second activation left clear-text secrets in the store](bugs/reactivation-keeps-clear-secrets.md)
- [A read flood starved other volumes](bugs/read-flood-starves-other-volume.md)
- [A read missed an interrupted COMPARE AND WRITE](bugs/read-misses-interrupted-compare-and-write.md)
- [A battery is trusted on a read-only file system](bugs/read-only-cache-disk-keeps-battery.md)
- [A recent copy of a cache file was accepted](bugs/recent-cache-copy-accepted.md)
- [A recent copy of a drive passed](bugs/recent-old-drive-undetected.md)
- [A cached record was corrupted between its verification and its copy](bugs/record-corrupted-during-its-copy.md)
- [A handover after a recovery skipped the write lists](bugs/recover-handover-skips-write-lists.md)
- [A recovery returned media errors](bugs/recover-returns-media-errors.md)
- [A recovered volume lost later writes](bugs/recovered-volume-loses-later-writes.md)
- [A recovery dropped the journal, and then lost later writes](bugs/recovery-drops-journal.md)
- [A volume is `redundant` while a corrupt record is repaired](bugs/redundant-during-repair.md)
- [Partitions exchanged regions that none of them needed](bugs/regions-exchanged-for-headroom.md)
- [The runbook for reinstalling firmware failed](bugs/reinstall-runbook-refused.md)
- [A live cache stayed in memory after its link was removed](bugs/removed-cache-link-leaks-live-cache.md)
- [A repeated `dyad init` formatted an unmounted directory](bugs/repeated-init-formats-unmounted-directory.md)
- [A repeated `restore-cache` took a volume offline](bugs/repeated-restore-discards-valid-cache.md)
- [On block devices, a replay read every unused segment](bugs/replay-reads-unused-segments.md)
- [A replay starved for cache space](bugs/replay-starves-for-cache-space.md)
- [A cache looked like an old copy after its own replay](bugs/replayed-cache-looks-old.md)
- [A reservation command starved behind bulk reads](bugs/reservation-starves-behind-bulk-reads.md)
- [The reserve omitted metadata](bugs/reserve-omits-metadata.md)
- [The reserve omitted the table's second copy](bugs/reserve-omits-second-table-copy.md)
- [A RESERVE that had not run got ABORTED COMMAND](bugs/reserve-out-aborted.md)
- [`reset-credentials` replaced readable credentials during a secret rotation](bugs/reset-credentials-during-rotation.md)
- [A repeated resize after an accepted old store](bugs/resize-after-accepted-old-store.md)
- [A resize during a destage lost the sectors that it added](bugs/resize-during-destage-loses-sectors.md)
- [A resize hid the write lists from a recovery](bugs/resize-moves-write-lists.md)
- [An enclosure restart shrinks the reserve](bugs/restart-shrinks-reserve.md)
- [`restore-cache` installed damaged and foreign files](bugs/restore-cache-accepts-bad-file.md)
- [`restore-cache` deleted its source](bugs/restore-cache-destroys-source.md)
- [`restore-cache` refused the last copy for one corrupt record](bugs/restore-cache-refuses-last-copy.md)
- [A cache that returned after a recovery brought its writes back](bugs/restored-cache-revives-abandoned-writes.md)
- [A resumed controller served an old copy of the enclosure's files](bugs/resumed-controller-serves-old-enclosure.md)
- [A retry failed after its object was deleted](bugs/retry-after-delete.md)
- [A returned address was not announced](bugs/returned-address-not-announced.md)
- [A drive that returned stayed failed](bugs/returned-drive-stays-failed.md)
- [A login at a portal that had just left was refused for good](bugs/returning-portal-refuses-login.md)
- [A long gap in a ring ended the log](bugs/ring-gap-ends-log.md)
- [A rollback turned a replaced drive's blocks into zeros](bugs/rollback-after-drive-replacement-serves-zeros.md)
- [A rollback left a cache in shared memory](bugs/rollback-leaves-cache-in-memory.md)
- [Level 3 without a journal at the end of a rollback](bugs/rollback-level-without-journal.md)
- [A released LUN was reused after a rollback, with `--lun`, or at the volume limit](bugs/rollback-reuses-released-lun.md)
- [A rollback served lost blocks](bugs/rollback-serves-lost-blocks.md)
- [A rollback with an overfilled cache exceeded the pause limit](bugs/rollback-with-an-overfilled-cache.md)
- [A rollback stopped the array if the caches could not be saved](bugs/rollback-with-unsavable-cache.md)
- [Four outages between the features of format level 4](bugs/seams-between-snapshot-features.md)
- [An outage of a table copy's drive hid a lost block from a rollback](bugs/second-copy-outage-hides-lost-block.md)
- [A sector write lost its neighbors in a drive outage](bugs/sector-write-loses-neighbors.md)
- [A stopped portal service releases unreachable addresses](bugs/service-stop-releases-unreachable-addresses.md)
- [Small writes fall behind on slow drives at format level 4](bugs/short-groups-on-slow-drives.md)
- [An interrupted destage of a short last block is reported as a loss](bugs/short-last-block-lacks-intent.md)
- [A shutdown after a takeover never ended](bugs/shutdown-after-takeover-never-ends.md)
- [Controllers booted again after a shutdown](bugs/shutdown-restarts-after-failed-save.md)
- [What the simulator found](bugs/simulator-findings.md)
- [A drained spare hid single-copy data](bugs/single-copy-hidden-by-drained-spare.md)
- [A limit of one discard range could fail on older Linux](bugs/single-range-discard-fails-old-linux.md)
- [A skipped controller kept the new secret](bugs/skipped-controller-keeps-staged-secret.md)
- [A forwarded iSCSI write got BUSY between its slices](bugs/sliced-forwarded-write-gets-busy.md)
- [A large write outlived its liveness proof](bugs/sliced-write-outlives-proof.md)
- [A slow connection made a new holder choose an old root](bugs/slow-connection-chose-old-root.md)
- [A mildly slow solo owner was never replaced](bugs/slow-solo-owner.md)
- [Slow transactions after a handover leave two optimized controllers](bugs/slow-transactions-delay-path-states.md)
- [A stale cache's refusal stopped a serving partner](bugs/stale-cache-stops-serving-partner.md)
- [SCSI errors from a stale catalog](bugs/stale-catalog.md)
- [A takeover and a shutdown waited for a checkpoint that was never read](bugs/stale-checkpoint-blocks-takeover.md)
- [A compare-and-write got the read error of an earlier one](bugs/stale-comparison-error.md)
- [A stale directive restarted the enclosure twice](bugs/stale-directive-restarts-service.md)
- [A stale copy of a map node read as zeros](bugs/stale-map-copy-reads-zeros.md)
- [A new holder accepted a root from before a checkpoint](bugs/stale-root-accepted.md)
- [A stale second table copy lost blocks that earlier firmware had written](bugs/stale-table-copy-loses-old-firmware-writes.md)
- [A stalled rollback had no journal](bugs/stalled-rollback-ends-journal.md)
- [A stalled volume's discards filled the journal pool](bugs/stalled-volume-discards-fill-pool.md)
- [A stalled volume's writes paused their NVMe connection](bugs/stalled-volume-pauses-connection.md)
- [An offline or stalled volume stopped the writes of other volumes](bugs/stalled-volume-pins-pool.md)
- [A drained controller trusted a dead session of its partner](bugs/standby-ports-trust-silent-session.md)
- [The status hid a store that took no commits](bugs/status-hides-failed-store.md)
- [The status hid an unfinished shutdown](bugs/status-hides-shutdown.md)
- [A stop during a boot did not save the cache](bugs/stop-during-boot-skips-cache-save.md)
- [A stray sector in an unused segment blocked every replay on its shard](bugs/stray-sector-in-unused-segment-blocks-replay.md)
- [Successive outages of two drives lost a write](bugs/successive-drive-outages-lose-write.md)
- [Successive drive replacements made a free journal segment look destroyed](bugs/successive-replacements-destroy-free-segment.md)
- [A survivor adopted nothing after a site outage](bugs/survivor-never-adopts-after-restart.md)
- [A switch outage swapped the controllers' addresses](bugs/switch-outage-swaps-addresses.md)
- [Both copies of a table sector can be on one block device](bugs/table-copies-share-a-device.md)
- [The checksum table had one copy](bugs/table-sector-loses-64-blocks.md)
- [A takeover without the mirror link reset no connection](bugs/takeover-without-mirror-resets-nothing.md)
- [The probe of an I/O thread underestimated its delay](bugs/thread-probe-underestimates-delay.md)
- [Arrays that timed out did not count against the fleet's limits](bugs/timed-out-arrays-exceed-concurrency.md)
- [A repeated index write could drop entries](bugs/torn-index-repeat-drops-entries.md)
- [An outage of two drives truncated a replay](bugs/two-drive-outage-truncates-replay.md)
- [Two failed drives block every replay on a shard](bugs/two-failed-drives-block-replay.md)
- [Two controller processes for one slot fenced each other](bugs/two-processes-one-slot.md)
- [A crash in destage or a drive completion was charged to no volume](bugs/unattributed-crash-loop.md)
- [Unauthenticated connections used up a host's NVMe queues](bugs/unauthenticated-queues-lock-out-host.md)
- [An unforced change took a host's last path](bugs/unforced-change-takes-last-path.md)
- [A write that had taken effect got ILLEGAL REQUEST](bugs/unmap-refuses-applied-write.md)
- [A released LUN went to another volume](bugs/unmapped-lun-reused.md)
- [An unreadable segment ended the log at a gap in the cache](bugs/unreadable-segment-gap-ends-log.md)
- [One unreadable drive failed every replay of its shards](bugs/unreadable-segment-header.md)
- [An unreadable `write-counts` turned off the check of old copies](bugs/unreadable-write-counts-accepted.md)
- [A battery was trusted for a cache that could not be saved](bugs/unsavable-cache-accepted.md)
- [An interrupted write-through left blocks unverified](bugs/unverified-sectors.md)
- [The upgrade check missed a full firmware directory](bugs/upgrade-check-full-disk.md)
- [The upgrade from 1.2.0 failed the writes of QEMU hosts](bugs/upgrade-from-previous-fails-qemu-writes.md)
- [A volume was quarantined for the crashes of other firmware](bugs/volume-failures-outlive-image.md)
- [The watchdog could cancel a slow shutdown](bugs/watchdog-cancels-slow-shutdown.md)
- [Tests that were weaker than they said](bugs/weakened-tests.md)
- [A withdrawn rollback left volumes without checksums for a time](bugs/withdrawn-rollback-drops-checksums.md)
- [A withdrawn rollback lost writes beside a dead drive](bugs/withdrawn-rollback-loses-writes.md)
- [A write at the start of an enclosure outage got BUSY](bugs/write-through-ends-held-write.md)
- [A zeroed map root revived discarded data](bugs/zeroed-map-root-revives-data.md)
- [Zeroed segment headers lost the journal](bugs/zeroed-segment-headers-lose-journal.md)
- [A segment with zeroed or stale headers looked unused](bugs/zeroed-segment-looks-unused.md)
