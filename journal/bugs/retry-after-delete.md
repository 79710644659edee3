# A retry failed after its object was deleted

## Symptom

Found by an independent model that checked a record of clients' requests. The retry of an applied creation got 404.

## Cause

Each route for a volume or host ended in a lookup, to build its reply.

## Fix

Once the change is known to be applied, a failed lookup gives the reply of a deletion: `name` and `deleted`. That also covers a first attempt that races with one.

## Test

`test_retry_succeeds_after_the_deletion_of_its_object`.
