# An isolated controller held a multipath host's I/O

Found by an independent model that checked a record of requests.

**Symptom.** Controller b restarted, and a lost the enclosure before an ALUA host had logged in at b again. Then a held that host's read
for 35 s while b served it.

**Cause.** Since [not-ready-without-other-path.md](not-ready-without-other-path.md), only the hosts in the partner's last report got
`unavailable`. An isolated controller gets no further report.

**Fix.** It also reports `unavailable` to the hosts whose path ended with a restart of the partner. A first attempt counted every host that
the partner had ever served. That failed `EvictedControllerRedirectsOnlyAHostWithAnotherPath`, whose host has removed its other path.

**Test.** `IsolatedControllerRedirectsAHostThatReturnsToTheRestartedPartner`.

**Cost.** [For 5 s](old-partner-session-fails-only-path.md), a host that never returns to the restarted partner can get NOT READY.

## The remaining triggers

That fix left the original case failing, because it kills b before b's next report, up to 90 ms after the login.

| Trigger | Fix | Test |
|---|---|---|
| The partner fails just after the login | A host's first session sends a report at once, and the receiver adopts it at once. Sending alone did not suffice | `IsolatedControllerRedirectsAHostThatLoggedInJustBeforeThePartnerFailed` |
| The host logs in at the partner while the mirror link is down | The mailbox names the iSCSI hosts | `HostThatLogsInAtTheOwnerWhileTheMirrorLinkIsDownIsRedirected` |
| It does so after the isolation began | After 5 s of isolation, an ALUA session with outstanding commands is closed | `IsolatedControllerEndsTheSessionOfAHostThatItNeverSawAtThePartner` |

In the last case, nothing distinguishes the host from one with a single path. A closed connection suits both better than NOT READY: a multipath
host fails over, and any other keeps its commands and reconnects.

**Cost.** That host waits for up to 5 s. A single-path ALUA host loses its session after 5 s, and then depends on its own timeout for
reconnecting. Each host takes 1 to 5 bytes of the mailbox from the cache evidence.

**Still open.** If the partner was down when the isolation began, commands are held although it may have booted since. That looks the same as an enclosure outage
of the last controller, in which closing sessions would fail the I/O of a host with default multipath settings
(`KnownIssueIsolation.*` in `iscsi_sim_test`).
