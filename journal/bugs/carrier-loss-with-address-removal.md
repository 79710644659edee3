# Nobody served addresses that were removed with the carrier

Found by an independent model that tested the network. systemd-networkd removes an interface's addresses when it loses its
carrier. The partner then adopted nothing, or released them.

## Cause

A missing own address was an obstacle, and an obstacle emptied the service's request and so its list of unreachable
addresses.

## Fix

The service keeps an own address that it has seen configured in its table, as one without a carrier. An address that it has
never seen is still an obstacle, because the partner would otherwise claim a mistyped one. It is reported as unreachable too,
so a holder keeps it through the owner's reboot.

## Test

`test_partner_adopts_addresses_that_are_removed_with_the_carrier` in `tests/system/test_portal_takeover.py`.
