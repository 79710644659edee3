# A package upgrade did not start `dyad-portals`

Suspected by an independent model that read the package's scripts.

**Cause.** Only a start of `dyad-controller.service` starts the service, and a firmware upgrade does not restart that unit.
So an array that came from 1.2.0 had no portal takeover until the operator acted on the status's warning.

**Fix.** `postinst` starts it if the controller's service is active.

**Test.** `test_package_upgrade_starts_the_portal_service_beside_a_running_controller`, with a stub for `systemctl`.
