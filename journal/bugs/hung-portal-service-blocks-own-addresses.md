# A hung portal service blocks its controller's addresses

Found by an independent model that tested the network.

**Symptom.** `dyad-portals` hangs while it withholds its controller's addresses, and the partner then fails.
The survivor answers no ARP, so hosts have no path.

**Cause.** The rules of `NeighborFilter::set_withheld_addresses` have no timeout, and the service has no watchdog.

**Fix.** Each rule depends on an nftables set element with a timeout of 750 ms. The cost is one nftables transaction every 250 ms while an address is withheld.

**Test.** `test_hung_service_stops_withholding_and_addresses_return_with_the_carrier`.
The tester's script fails without the fix. With it, the longest wait is 257 ms.
