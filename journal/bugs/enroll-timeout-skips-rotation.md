# A repeated enrollment never rotated the secret

## Symptom

Found by an independent model that tested the operator's tools. After a timeout, `dyad enroll` refused its own replacement as online, and the replaced machine kept a valid secret.

## Cause

Nothing recorded that an enrollment had begun.

## Fix

`SLOT.enrollment`, beside the array file, holds the hash of the secret at that time. While the secret still has that hash, the command continues with an online
controller. The hash lets a manual rotation end that state too.

## Test

`test_repeated_enrollment_rotates_the_secret_after_a_timeout`.
