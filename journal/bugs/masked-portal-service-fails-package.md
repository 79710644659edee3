# A masked portal service failed the package's upgrade

Found by an independent model that read `postinst`.

**Cause.** Beside a running controller, the script starts `dyad-portals.service` under `set -e`. Masking that unit is the documented way to turn takeover off.

**Fix.** A failed start no longer fails the script. `systemctl` prints the cause, and the status has `portal_takeover_failed`.

**Test.** `test_package_upgrade_succeeds_with_a_masked_portal_service`.
