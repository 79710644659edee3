# A drained controller held an ALUA host's writes

Found by an independent model that checked a record of clients' requests.

**Symptom.** After a mirror cut, forwarded writes waited 20.3 s on a drained controller, although the owner served the host. They now wait 0.8 s.

**Cause.** Beside a drained controller, an unconfirmed session at the partner does not count, so the writes were submitted with `has_no_other_path`.
Nothing evaluated that flag again. Any host that logged in at the owner during the wait met the same fault, without a drain.

**Fix.** A request points to its session's flag, which follows the catalog. An isolated shard checks the writes that it has kept at each tick.

**Tests.** `InterruptedWriteOfADrainedControllerEndsBesideAnUnconfirmedSession` and `InterruptedWriteEndsOnceItsHostLogsInAtTheOwner`.
`OwnerEndsAStartedWriteIfItIsIsolatedDuringTheFencingRace` also passed before: it covers the time in which the flag is now set for every host.

**Limits.** An isolated controller gets no report, so [its remaining triggers](isolated-controller-holds-multipath-io.md#the-remaining-triggers) have another cause.
