# iSCSI hosts never caused a takeover, and delayed that of NVMe hosts

Found by two independent models, which tested the network and the record of clients' requests.

**Symptom.** With the mirror link down, the owner lost its host link. iSCSI hosts never got a takeover, and NVMe hosts beside them waited 31 s.

**Cause.** The controller with more host paths takes over. But a controller that reached no volume kept its iSCSI portals closed, so it had
none, and the owner's dead sessions counted for 30 s.

**Fix.** Once both controllers have served for 300 ms with no session, the portals open and hold each login for up to 1.3 s. A held login counts as a path.
It completes if the takeover happens, and is otherwise refused with a status that hosts retry. Sessions get frequent NOP-Ins meanwhile, and a
silent one does not count. Each iSCSI host counts once, so the loss of one of its two paths to the owner moves nothing.

| Rejected option | Reason |
|---|---|
| Accept the logins | A host with a single path would get a session that cannot serve it |
| Refuse at once, and remember the attempt | A host with a long backoff could move the volumes at each attempt, and never be served |
| Use the owner's carrier | It misses a silent link |

Beside firmware that reports no `reachable_path_count`, both controllers use the earlier rule, so they cannot take turns.

**Test.** `test_partner_takes_over_when_the_owners_session_is_silent`.
