# An unknown field was accepted

## Symptom

Found by an independent model that tested the operator's tools. An unknown field with the value null was accepted.

## Cause

Null members were dropped before the names were checked.

## Fix

Names are checked first.

## Test

`NamesTheCauseOfABadRequestAndChangesNothing` in server_test.cpp.

## Not changed

The same report expected the exit status 2 for an invalid value. It stays 1, as two existing tests require: `kInvalidArgument` also
stands for corrupt files, and the array judges many values, so it does not identify invalid usage.
