# An old drive passed after a second activation

Found by an independent model that tested upgrades. A copy of a drive from level 3 was accepted after a rollback, a restart of the
enclosure and another activation.

## Cause

The rollback clears the labels, and only the running process remembered their counts.

## Fix

A cleared label resumes at 2^20 times the store's `commit_count`, which every file version keeps.

## Test

`RefuseADriveFromBeforeARollbackAndASecondActivation`.
