# The runbook for reinstalling firmware failed

## Symptom

Found by an independent model that tested the operator's tools. With two spares of release 1.2.0 at level 3, `dyad enroll` failed on a certificate, and the array stayed offline.

## Cause

The client took one controller's untrusted certificate for a permanent error, although the other was only down.

## Fix

The error is permanent only if it is so for both. It still names both causes. A change with a wrong certificate, beside a controller that is down, now fails after 3 s.

## Test

`test_firmware_is_reinstalled_beside_a_spare_that_cannot_read_the_format_level`.
