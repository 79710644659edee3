# NOT READY for a host with no other path

## Symptom

Found by an independent model that tested the protocols. An ALUA host with a session to only one controller got NOT
READY during a takeover, and just after its login to a drained controller.

## Cause

An inaccessible volume was `unavailable` for every host. A drained port was in `standby` unless the host was on a list
of dependent hosts, which lagged behind its login.

## Fix

The catalog lists the hosts that the partner is known to serve (`PartnerPaths`), and only those get an inactive state.
No port is `unavailable` while the partner is down or the fencing race is undecided.

## Test

`WritesAreHeldThroughATakeover`, `EvictedControllerRedirectsOnlyAHostWithAnotherPath` and
`DrainedControllerServesANewSessionAtOnce`.

## Cost, alternatives and limits

The mailbox names no hosts, so without a mirror session the list is that of the last one. A host that logs in to the
partner later sees this controller's ports as non-optimized, and a command that it sends here is held.
