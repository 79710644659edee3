# dyad-portals deleted a configured address

Found by an independent model that tested the network. The operator configured an adopted IPv6 address permanently on the
survivor, and the service deleted it.

## Cause

IPv6 has one entry for an address, so the operator's command changed the leased entry. The service deleted by its own list of
leases.

## Fix

It deletes an entry only if the kernel's table shows it as a lease, and renews none that is configured. It reads the table
before its exit too.

## Test

`test_service_keeps_an_adopted_address_that_the_operator_configures` in `tests/system/test_portal_takeover.py`.
