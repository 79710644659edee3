# `restore-cache` installed damaged and foreign files

## Symptom

Found by an independent model that tested the operator's tools. It installed a file that was zero after its header, and another array's file
if the controller had no cache.

## Cause

It read only the header, and knew the array only from the existing cache.

## Fix

It verifies every volume entry, descriptor and record. It reads the array's UUID and volumes from the enclosure, and compares each volume's record count.
With the enclosure down, the existing cache gives the UUID; with neither, it refuses. The command reads the file once more.

## Test

`test_restore_cache_refuses_damaged_foreign_and_temporary_files`.

## Rejected options and limits

Without the enclosure it does not compare record counts, because a deleted volume's count is out of date. The boot still does.
