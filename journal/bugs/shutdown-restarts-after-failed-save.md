# Controllers booted again after a shutdown

**Found by** an independent model that tested the runbooks. With no room for the saved caches, `dyad shutdown` reported success, and the array
served again 8 s later.

**Cause.** A regression from the retry of failed boots: a failed save took that path too, which replaced the shutdown's exit code.

**Fix.** After a shutdown the drives hold every volume, so a failed save is logged and the exit code stays.

**Test.** `test_shutdown_stops_a_controller_that_cannot_save_its_cache`, which fails without the fix.
