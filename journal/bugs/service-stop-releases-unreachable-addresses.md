# A stopped portal service releases unreachable addresses

Found by an independent model that tested the network.

**Symptom.** `dyad-portals` stops on a controller that has no carrier.
The partner releases its addresses, so a single-path host has no path.

**Cause.** `PortalTakeover::receive_result` clears `unreachable_addresses`, which `should_adopt` takes for a carrier.

**Fix.** After a failed request, the controller keeps `unreachable_addresses`, and removes each one once `getifaddrs` shows its interface running.
Keeping the list unchanged was rejected: the partner would hold the addresses after the carrier's return.
`list_reachable_addresses` overlaps with `AddressTable`, but runs in the controller while the service is down. Sharing that class would add libmnl to the firmware.

**Test.** `test_hung_service_stops_withholding_and_addresses_return_with_the_carrier` fails without the fix.
In the tester's script, the longest wait is now 20 ms.
