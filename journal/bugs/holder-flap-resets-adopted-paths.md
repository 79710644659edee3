# A short loss of the carrier resets adopted paths

Found by an independent model that tested the network.

**Symptom.** A controller with adopted addresses loses its carrier for 150 ms.
Their connections are reset, and a single-path host with Linux's defaults waits 10 s.

**Cause.** `AddressManager::update_leases` releases a lease as soon as the carrier is lost.

**Fix.** `CarrierHistory` lets a change of the carrier start or end a lease only after 1 s. The cost: if the partner fails within 1 s
of the carrier's return, the adoption waits for the rest of that second.

**Test.** `KeepsALeaseDuringAShortLossOfTheCarrier`. In the tester's script, the longest wait fell from 10,212 to 213 ms.
