# A short failure of the loser's portal service ended a single-path host's I/O

Found by an independent model that tested the clients.

**Symptom.** After a mirror cut, the winner released the loser's addresses 160 ms after it had adopted them. A host there had no I/O until the link was repaired.

**Cause.** The loser restarted before its previous socket to `dyad-portals` had closed, so its first connection was refused, and it reported `FAILED` for 200 ms.
A partner that cannot withhold its addresses got them back at once, even without a mirror session. Any outage of that service did the same.

**Fix.** Without a mirror session, the partner's readiness no longer matters: the addresses stay while a host depends on them, and otherwise return after the usual delay.

**Test.** `KeepsANeededAddressWithoutAMirrorSessionIfThePartnerCannotWithholdIt`. With real processes and the loser's service stopped for 6 s, the longest gap between
writes fell from over 25 s to 0.4 s. The tester's script passed 12 cuts, of which two had a refused connection.
`test_holder_announces_the_return_to_a_machine_without_the_service` relied on the faulty return. It now repairs the mirror link to cause one, with the same assertions.

**Cost and limits.** While that service is down, both machines answer for those addresses, so a host can reach the one that serves no I/O. The refused connection is still logged.
