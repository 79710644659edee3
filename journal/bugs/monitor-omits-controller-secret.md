# The monitor connected paths without the controller secret

Found by an independent model that reviewed [the monitor's repeated discovery](host-never-regains-paths.md), before its release.

**Symptom.** A Linux 6.12 host connected one portal with both DH-HMAC-CHAP secrets. `dyad-nvme-monitor` then connected the other three, and
those paths did not authenticate the array.

**Cause.** The lines of `discovery.conf` had no secret, but `nvme connect-all` reuses the host secret of a connected path. In Debian 12 it has no
option for the controller secret.

**Fix.** The monitor ignores paths that have a controller secret. Such a host must connect its missing paths itself.

**Test.** `test_only_matching_secrets_connect`.
