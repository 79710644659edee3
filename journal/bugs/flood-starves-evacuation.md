# A flood of writes stopped the rebuild of an array with few devices

## Symptom

Two of six block devices hung beside unlimited writes of 128 KiB. The array tolerated no failure for as long as the writes lasted, and showed `0 B copied`. It was rebuilt within 2 s of their end.

## Cause

With a column on every device, a segment has no spare unit, so the collector evacuates it. The collector evacuated only while it needed no headroom, which a flood always does. The rate counted only rebuilt units.

## Fix

While a partition is degraded and has its minimum headroom, evacuation gets every second round. The same rebuild then ended within 2 s, under the flood. A survey counts what the collector has moved as progress.

## Test

`test_block_devices_that_hang_in_the_kernel_stop_no_write`. It also fails with an enclosure whose devices share their worker threads, as they did without io_uring.
