# The watchdog could cancel a slow shutdown

Found by an independent model that tested the operator's tools, from reading the code.

**Symptom.** A controller whose teardown after `dyad shutdown` takes over 0.9 s is killed as hung and booted again. On trial, that
also rolls the upgrade back. The teardown's duration with a full 8 GB cache was not measured.

**Cause.** The controller reported no progress between the end of its control loop and the closing of its cache. The supervisor
extends its timeout only for a stop that it has requested itself.

**Fix.** Once its I/O threads have stopped, the controller reports that it no longer serves. The supervisor, also that of 1.2.0, then
applies the boot timeout.

**Test.** `test_stop_extends_the_watchdog_timeout_before_the_teardown`.
