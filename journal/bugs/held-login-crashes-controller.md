# Releasing a held login crashed the controller

## Symptom

Found by the simulator's iSCSI campaign with 1,500 seeds, before the holding of logins was released: a null pointer in
`Target::count_reachable_paths`.

## Cause

`release_held_logins` moved a login into its confirmation, and removed it from the queue afterwards. The confirmation can send a
heartbeat at once, whose report counts the held logins.

## Fix

The login leaves the queue first.

## Test

`IscsiHosts.SeeNoErrorAndLoseNothingUnderRandomFaults` with `DYAD_ISCSI_SEED_COUNT=1500`. Its default 200 seeds did not reach it.
