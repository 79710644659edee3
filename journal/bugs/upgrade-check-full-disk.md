# The upgrade check missed a full firmware directory

Found by an independent model that tested the operator's tools.

## Symptom

`upgrade check` reported ready although controller b had no room for the image. The upgrade then waited in `stage`.

## Cause

The check stores the image only on the controller that receives it. The partner fetches it after `start`.

## Fix

Each controller measures its firmware directory about once a second, on the firmware worker thread. With less than twice the size of
its running image free, it says so in `FirmwareReport.error`, and the check lists the partner's error as `firmware_error`. No message
changed. While the array runs 1.2.0, that firmware makes the check, and still misses it.

Fetching the image during the check would be exact, but needs a request that older partners lack, and could evict their staged images.

## Test

`test_upgrade_check_reports_the_partners_full_firmware_directory` fails on the old programs and passes.

## Cost

The check can report an obstacle although the image would just fit. `start` ignores it.
