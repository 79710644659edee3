# The status hid a store that took no commits

## Symptom

Found by an independent model that tested the operator's tools. Writes waited for an overwritten store, while the status had no cause and no warning.

## Cause

Only the controller's log said that writes wait for the cache's sequence to be stored.

## Fix

Each controller reports that wait, and the status has the warning `store_commit_stalled`, which also stops a fleet rollout.

## Test

`WarnsWhileWritesWaitForTheStore` in health_test.cpp.
