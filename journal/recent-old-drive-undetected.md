# A recent copy of a drive passed

Found in the project's documents, and reproduced by an independent model. The enclosure was killed just after a write-through, and accepted copies of two
drives that lacked it.

## Cause

A checkpoint advances the drives' change counts before it releases records. A write-through has no checkpoint, and relies on the commit of each second.

## Fix

This is a partial fix: [a write-through is now used only under pressure](unverified-sectors.md). Any other write stays in the cache until its
counts are stored.

A copy can still lack the last second's write-throughs and journal writes. Closing that needs a label write and a store commit before each
acknowledgement, which was not built.

## Test

`LargeSoloWrite.GetsARecordWhileDestageIsNotUrgent`.
