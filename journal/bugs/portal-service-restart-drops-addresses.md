# A restart of dyad-portals dropped the adopted addresses

Found by an independent model that tested the network. a had rebooted without its mirror link, and b's service restarted.
Nobody served a's portals afterwards.

## Cause

The policy kept an address only if the service's latest reply listed its lease.

## Fix

The controller keeps its decision in `AdoptionState`, and asks a new service for the same addresses.

## Test

`AdoptsAnAddressAgainAfterTheServiceHasLostItsLease` in `takeover_policy_test.cpp`. The tester's script fails before the fix
and passes after it.
