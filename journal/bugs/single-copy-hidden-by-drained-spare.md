# A drained spare hid single-copy data

## Symptom

Found by an independent model that tested the operator's tools. A blank spare booted in a drained slot, and `single_copy_bytes` fell to 0.
The loss of the other cache then took the volume offline.

## Cause

`get_statistics` counted a record as copied once it was sent. But a cache is eligible only after the cutover, which a drain prevents.

## Fix

In `solo`, every unjournaled record counts. The figure now falls at each volume's cutover, and bulk writes are paced until then.

## Test

`test_records_on_a_drained_spare_are_no_second_copy`.
