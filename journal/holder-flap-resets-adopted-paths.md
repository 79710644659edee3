# A short loss of the carrier resets adopted paths

Found by an independent model that tested the network. It is open, and no fix was tried.

**Symptom.** A controller with adopted addresses loses its carrier for 150 ms.
Their connections are reset, and a single-path host with Linux's defaults waits 10 s.

**Cause.** `AddressManager::update_leases` releases a lease as soon as the carrier is lost.

**Test.** The case `holder-flap-resets-adopted-paths`, an expected failure.
