# A switch outage swapped the controllers' addresses

Found by an independent model that tested the network.

**Symptom.** Both controllers' host ports lost their carrier for 1.3 s. Each then adopted the other's addresses and reset all paths.
A host with Linux's defaults waited 11 s.

**Cause.** `carrier_loss_delay` ran while the local ports had no carrier either, and the decision took effect as soon as it returned.

**Fix.** The delay starts again while none of the controller's own addresses has a carrier.
For a failure of only one of two switches, `CarrierHistory` also delays a new lease until its interface has had a carrier for 1 s.

**Are both needed?** By reading, `CarrierHistory` alone suffices: a decision that has no lease yet is withdrawn at once. But it is in the package,
and the rule in `plan_portal_request` is in the firmware, which an upgrade through the API installs beside an older `dyad-portals`. Both stay.

**Test.** `IgnoresTheLossOfBothControllersCarriers`, which was not run on the old code, and `DelaysANewLeaseAfterTheCarrierReturns`.
In the tester's script, no path is now reset, and the longest wait is 1,852 ms.
