# A stopped portal service releases unreachable addresses

Found by an independent model that tested the network. It is open, and no fix was tried.

**Symptom.** `dyad-portals` stops on a controller that has no carrier.
The partner releases its addresses, so a single-path host has no path.

**Cause.** `PortalTakeover::receive_result` clears `unreachable_addresses`, which `should_adopt` takes for a carrier.

**Test.** The case `service-stop-releases-unreachable-addresses`, an expected failure.
