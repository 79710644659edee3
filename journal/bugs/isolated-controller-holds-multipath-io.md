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

## A partner that boots later

If the partner was down when the isolation began, commands were held although it might have booted since. That looks the same as an enclosure outage
of the last controller, in which closing sessions would fail the I/O of a host with default multipath settings.

| Option | Result |
|---|---|
| Close the sessions after a timeout anyway | Rejected: the isolated controller refuses the next login, so an enclosure outage would fail that host's I/O |
| Take a TCP connection to the partner's portal as the sign | Rejected: a proxy, an isolated partner, or this controller at an adopted address accepts one too |
| Try a login there under an unknown name | Chosen. Only a controller that has confirmed its configuration answers "authorization failure". Release 1.3.0 does so too |

`PartnerProbe` does that every 2 s while the last controller is isolated. After that answer, the rule for any other isolation applies.
`LastControllerIsolation.EndsAHeldReadOnceThePartnerHasBooted` tests it, and `HoldsAReadWhileThePartnerIsIsolatedToo` that an outage of both is not mistaken for it.

**Still open.** If the hosts' network does not connect the controllers, as when each port is cabled to a host, nothing tells the two cases apart.
