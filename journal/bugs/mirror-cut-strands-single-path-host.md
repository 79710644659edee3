# A mirror cut ended the I/O of single-path hosts

Found by an independent model that tested the clients. [An earlier fix](mirror-cut-prevents-takeover-for-hosts.md) introduced it.

**Symptom.** The winner of the cut returned the loser's addresses after 3 s. A single-path host there had no I/O until the link was repaired.

**Cause.** One connection of any host at the winner's own addresses sufficed for the return.

**Fix.** The addresses stay while any host depends on them: it answers at an adopted address, and has no path of that protocol at an own one.
Separate programs can share an IQN, so an iSCSI session that has never asked for the access states always counts. While a host that lost its
last path has not reconnected, the return waits for 12 s.

**Cost.** One such host keeps all multipath hosts without paths to the partner until the link is repaired. `HostPath` has one more optional field.

**Tests.** `KeepsAnAddressWithoutAMirrorSessionForASinglePathHost` and `WaitsWithoutAMirrorSessionForAHostThatHasNoPath`.
