# A skipped controller kept the new secret

## Symptom

Found by an independent model that tested the operator's tools. After a failed rotation and `--skip b`, b still connected, and later rotations failed on its staged file.

## Cause

The repeated rotation reused `secret.next`, which b had already received.

## Fix

With `--skip`, an unfinished rotation is finished, because some nodes may require its secret, and is followed by a new one. `stage-secret` replaces a staged
secret that the enclosure refuses, since no node can have committed it.

## Test

`test_failed_rotation_neither_prevents_a_boot_nor_admits_a_skipped_controller`.
