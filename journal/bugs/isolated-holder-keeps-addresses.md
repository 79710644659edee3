# An isolated controller kept the healthy one's addresses

Found by an independent model that tested the network. b held a's addresses and lost its enclosure link. The enclosure
restarted, and a returned and took every volume, but no host reached it in 30 s.

## Cause

An isolated holder yields when it hears the winner announce the holder's own addresses. The winner adopted nothing, because
the enclosure's restart had emptied the mailbox that said `READY`.

## Fix

That of survivor-never-adopts-after-restart.md.

Rejected: releasing the addresses after some time in isolation. An outage of the enclosure isolates the only controller too,
and its hosts would lose their sessions.

## A winner without `dyad-portals`

Such a winner announces nothing, but its kernel answers for its addresses. After 3 s of isolation, the holder's service sends ARP probes or
neighbor solicitations for them, and the holder yields if another machine answers. The kernel's own neighbor resolution cannot be used,
because it ignores an IPv6 advertisement for a local address.

The cost: the machine of a dead partner also answers if it has rebooted or its service is down. In an enclosure outage of over 3 s, hosts then
lose their sessions at the adopted addresses until the enclosure returns. Without portal takeover they would not have had those sessions.
`test_isolated_holder_yields_to_a_machine_without_the_service` shows the fix for both address families.

## Test

`UsesTheStoredReadinessIfThePartnersMailboxIsEmpty` and `KeepsAnAddressInIsolationUntilThePartnerIsHeard` in
`takeover_policy_test.cpp`. The tester's script fails before the fix and passes after it.
