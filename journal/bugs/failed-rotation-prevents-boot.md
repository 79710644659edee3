# A failed rotation kept the enclosure from starting

## Symptom

Found by an independent model that tested the operator's tools. With a secret of mode 600 that belonged to the service, a rotation failed, and the enclosure
then did not start.

## Cause

`write_secret` copied the mode but not the owner, and `load_array_secret` failed on the unreadable staged file.

## Fix

The new file gets its owner before its name. A start logs and ignores an invalid staged file, as a running process already did.

## Test

`test_failed_rotation_neither_prevents_a_boot_nor_admits_a_skipped_controller`.
