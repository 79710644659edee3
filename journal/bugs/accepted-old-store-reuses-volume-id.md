# An accepted old store reused identifiers

## Symptom

Found by an independent model that tested the operator's tools. After `--accept-data-loss`, a new volume lost its writes at a restart, and served the
data of a volume that the store had forgotten.

## Cause

The old store's `last_volume_id` gave the new volume the forgotten one's ID, and pool records name only an ID, an epoch and an LSN. The epochs of
surviving volumes and of the pool's halves went back too, and so did the next NSID.

## Fix

A commit advances each counter by at most one, and the labels give the number of lost commits. The command adds that number to `last_volume_id` and
to every epoch, in the commit that accepts the store. It also marks the next NSIDs, up to 64, as released. At file version 1 no label has a count,
so it adds 65,536.

## Test

`test_accepted_old_store_reuses_no_identifier`.

## Rejected options and limits

Erasing the pool would also end the collision, but would lose the surviving volumes' journaled writes.
