# The upgrade from 1.2.0 failed the writes of QEMU hosts

Found by an independent model that tested the network.

## Symptom

One host ran two QEMU processes, each with one iSCSI session to another controller. A tenth of their writes failed in the upgrade.

## Cause

Release 1.2.0 answers NOT READY to every session for up to 3 s before it restarts. It also runs the gates then, and takes a host with a
session on each controller for a multipath host.

## Fix

`dyad upgrade check`, `upgrade start` and the fleet commands refuse while a controller that would restart runs such firmware, and a host
with a session to it does not have exactly one on every portal. `--assume-multipath` is for multipath hosts that use fewer portals.

## What cannot be fixed

- Every way in which 1.2.0 requests another image, and a drain, first sets the ports to standby. New firmware cannot prevent the errors.
- Its status has only the portal of a session, not its ISID or whether it has sent REPORT TARGET PORT GROUPS. So separate programs that
  have one session on each portal still pass, and so does a client that calls the API itself.

Refusing beside every iSCSI session would close the first of those gaps. It was rejected because every documented multipath setup
would need the flag, which would then protect nobody.

## Test

`test_upgrade_from_the_previous_release_is_refused_beside_single_path_sessions` fails on the old programs and passes.

## Cost

One more query for each `start` and `check`. A script that upgrades from 1.2.0 beside hosts that use only some portals needs the flag.
