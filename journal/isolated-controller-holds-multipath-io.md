# An isolated controller held a multipath host's I/O

Found by an independent model that checked a record of requests.

**Symptom.** Controller b restarted, and a lost the enclosure before an ALUA host had logged in at b again. Then a held that host's read
for 35 s while b served it.

**Cause.** Since [not-ready-without-other-path.md](not-ready-without-other-path.md), only the hosts in the partner's last report got
`unavailable`. An isolated controller gets no further report.

**Fix.** It also reports `unavailable` to the hosts whose path ended with a restart of the partner. A first attempt counted every host that
the partner had ever served. That failed `EvictedControllerRedirectsOnlyAHostWithAnotherPath`, whose host has removed its other path.

**Test.** `IsolatedControllerRedirectsAHostThatReturnsToTheRestartedPartner`.

**Cost.** A multipath host that never returns to the restarted partner gets NOT READY there, and needs `no_path_retry queue`.

**Still open.** Commands are held if this controller never saw the host at the partner or saw its session end, if the partner was down when the isolation began,
or if only the mirror link is down and the partner's last report lacked the host. The controller cannot distinguish these from a host with one path.
The original case `isolated-controller-holds-multipath-io` still fails: it kills b right after the host's first login there, apparently
before b reports that session. With 1 s between the login and the kill, it passes.
