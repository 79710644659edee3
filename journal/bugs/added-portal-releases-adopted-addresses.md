# Adding a portal released the adopted addresses

Found by an independent model that tested the network. With a down, the operator added a portal behind NAT to b. A host lost
its only session, which was at an adopted address.

## Cause

Any unmet requirement, in the configuration or in the machine's network, released everything.

## Fix

In the controller and in the service, an obstacle only prevents further adoptions. Moved addresses stay until their owner can
serve them. That also covers a rollback of the format level while a port has no carrier. The status gives both the obstacle
and the addresses.

## Test

`test_adopted_addresses_stay_when_a_new_portal_excludes_takeover` in `tests/system/test_portal_takeover.py`.
