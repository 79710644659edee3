# An unforced change took a host's last path

## Symptom

Found by an independent model that tested the operator's tools. `set-iqn` and `set-iscsi-portals` ended a writing host's only session.

## Cause

Neither route had a guard.

## Fix

Both use the guard in `host_guard.cpp`, and take `force`. A portal whose address changes counts as removed, and so does its adopted copy on the partner.
A script that changes a connected host's IQN now needs `--force`.

## Test

host_guard_test.cpp. Two iSCSI tests that rename a connected host on purpose now pass `--force`.
