# A returned address was not announced

Found by an independent model that tested the network. The addresses returned to a machine whose `dyad-portals` had stopped.
At the next failure, a host waited 45 s.

## Cause

Only the owner's service announced a return, so hosts kept the holder's MAC address.

## Fix

After every release, the holder has its kernel resolve the address, and announces the MAC address that answers, for 1.3 s. It
first deletes its neighbor entry, which may be that of a replaced machine.

Rejected: sending the MAC address in the report. The controller learns it from the service that is missing.

## Test

`test_holder_announces_the_return_to_a_machine_without_the_service` in `tests/system/test_portal_takeover.py`, for IPv4 and
IPv6. The tester's script passes, but proves little now: addresses return to a drained controller before it stops the
service.
