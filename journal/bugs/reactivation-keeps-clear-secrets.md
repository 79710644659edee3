# A second activation left clear-text secrets in the store

Found by an independent model that tested the package.

## Symptom

An array on block devices was rolled back to level 2 and activated again. Its store still had the CHAP secret in free pages.

## Cause

`LmdbStore::store_update` erased old values when the file version rose to 2. On block devices it never falls. A kill between the
activation's commit and the erasure skipped it too.

## Fix

The erasure follows the format level in the system volume. It also runs at each process's first commit at level 3, since the
store cannot record that it is due without a new format. That run erases the free pages, but not the unused space of pages in use.

## Tests

The two cases of `SecretErasureTest`, which were not run on the old code. The original reproduction passes on installed machines.

## Cost

Each start of the enclosure has one more commit, and overwrites the free pages.
