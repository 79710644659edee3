# A stale directive restarted the enclosure twice

Found by `test_one_kill_of_an_image_process_keeps_the_firmware` on a loaded 32-core VM.

**Symptom.** 16 ms after the upgrade had completed, the enclosure logged "restarting into firmware 99.0.0" although it ran that image.
Host I/O would have waited for a second restart, outside the step whose conditions guard it.

**Cause.** Each controller derives a directive from its own copy of the service's report, and repeats it until a report shows it. That copy can
predate the service's restart, and the service applied any directive. The same gap could boot a failed image again, or confirm an
image with a directive that was meant for its predecessor. `dyad-portals` shares the code. A controller and its supervisor are not affected: the
controller derives its directive from its own boot, and the supervisor clears `next_image` at each exit.

**Fix.** A directive names the image and the boot failure of its report, and the service drops it unless both are its own. Ignoring a `next_image` that
already runs would have fixed only the first case. A boot ID would also work, but a directive stays right across a restart that changes neither value.

A current report had a similar gap: between a service's fallback and the commit of the rollback, a controller asked for the failed image again.
`has_failed_trial` now decides both the rollback and that no restart is due.

**Tests.** `StaleReportTest.*` and `ServicesTest.TargetThatFailedItsTrialIsNotBootedAgain`.
