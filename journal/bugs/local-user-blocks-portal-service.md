# A local user could keep `dyad-portals` from starting

Found by an independent model that tested the package.

**Symptom.** An unprivileged process bound `@dyad-portals` first. The service exited, and its controller had no portal takeover.

**Cause.** An abstract socket has no permissions.

**Fix.** The service listens in its runtime directory, on a name that includes its network namespace, because the lab's nodes share `/run`.
It also binds the abstract name if it can, and the controller tries that name second, since firmware and package are upgraded separately.
With the firmware or the package of 3f144f6, a user can therefore still prevent the connection.

The first version also probed for a second service. Its test showed that the ownership of the nftables table already excludes one.

**Cost.** A service that runs neither as root nor under systemd needed a writable `/run/dyad-portals`, until [a later fix](portal-service-needs-run-directory.md).

**Test.** `test_service_starts_while_another_process_has_its_abstract_name`, which fails without the fix. The unit's `RuntimeDirectory` has not been run under systemd.
