# A hung portal service blocks its controller's addresses

Found by an independent model that tested the network. It is open, and no fix was tried.

**Symptom.** `dyad-portals` hangs while it withholds its controller's addresses, and the partner then fails.
The survivor answers no ARP, so hosts have no path.

**Cause.** The rules of `NeighborFilter::set_withheld_addresses` have no timeout, and the service has no watchdog.
An nftables set with element timeouts would expire like the leases.

**Test.** The case `hung-portal-service-blocks-own-addresses`, an expected failure.
