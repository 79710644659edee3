# Clearing and setting an IQN changed its LUNs

## Symptom

Found by an independent model that tested the clients. After `host clear-iqn` and `host set-iqn` with the same IQN, two volumes had exchanged their LUNs.

## Cause

A host without an IQN stores no LUNs, so they were all assigned anew.

## Fix

The mappings get the LUNs that the [IQN's history](unmapped-lun-reused.md) has reserved for them.

## Test

`ReleasedLuns.AreRestoredWithAClearedIqn`.
