# Dead iSCSI sessions delayed a takeover

Found by independent models that tested the network and the record of clients' requests.

**Symptom.** With the mirror link down, the owner lost its host link, and NVMe hosts waited 31 s.

**Cause.** The owner's dead iSCSI sessions counted as host paths for 30 s.

**Fix.** Sessions get frequent NOP-Ins while the link is down, and a silent one does not count. The wait was then 1,193 ms.
See [iscsi-hosts-never-cause-takeover.md](iscsi-hosts-never-cause-takeover.md).

**Test.** `test_partner_takes_over_when_the_owners_session_is_silent`.
