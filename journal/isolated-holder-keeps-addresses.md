# An isolated controller kept the healthy one's addresses

Found by an independent model that tested the network. b held a's addresses and lost its enclosure link. The enclosure
restarted, and a returned and took every volume, but no host reached it in 30 s.

## Cause

An isolated holder yields when it hears the winner announce the holder's own addresses. The winner adopted nothing, because
the enclosure's restart had emptied the mailbox that said `READY`.

## Fix

That of survivor-never-adopts-after-restart.md.

Rejected: releasing the addresses after some time in isolation. An outage of the enclosure isolates the only controller too,
and its hosts would lose their sessions. So the addresses still stay with the isolated holder if the winner's `dyad-portals`
is not running.

## Test

`UsesTheStoredReadinessIfThePartnersMailboxIsEmpty` and `KeepsAnAddressInIsolationUntilThePartnerIsHeard` in
`takeover_policy_test.cpp`. The tester's script fails before the fix and passes after it.
