# Fuzzing the parsers

## Problem

Almost every format is behind a CRC32C, an HMAC or a signature, which rejects mutated bytes. The risk is a
well-formed value that breaks something much later, such as a takeover after the session has ended.

## Design

The input is a sequence of decisions for a generator of valid traffic, and its first byte sets the mutation rate.
So random bytes are useful inputs, CI needs no corpus, and one target serves both the seeded tests and libFuzzer.
The seeded tests require 5% to 95% of inputs to be accepted, which catches a generator that has drifted from its
format. The ASan build carries libFuzzer's coverage instrumentation, which saves a separate build.

The cost is speed. A stateful target takes 5 to 18 ms per input under ASan on a shared 2-core machine.

## Faults

| Found by | Fault | Fix |
|---|---|---|
| Seeded `mirror_partner` and `recovery_record` | An LSN near 2^64 from the owner or a recovery record made the takeover livelock. | `lsn_limit` in descriptors, cache entries and recovery records. One session may advance a log by 2^52 at most. |
| Seeded `image` | `1e99` in a manifest was an undefined conversion. Negative and large numbers were truncated. | Numbers must be 32-bit unsigned integers. |
| libFuzzer `cache_file` | A valid header with `frame_count=0` shifted by 64 in the page index. | The boot fails if the file is below the shards' frame floor. |
| libFuzzer `cache_file` and `recovery_record`, in a run of 2 x 240 s per target | A record with a valid descriptor outside the volume and corrupt data stalled destage forever, since no write could supersede it. | Destage skips it without reading its data. |
| Reading | `resync_start` on a mirrored volume left the partner's log incomplete, so it could not take over. | The first message must match the mode. |
| Reading | Replies to `repair_request` and forwarded reads were bounded only by the failure timeout. | The link closes at 64 MiB of unsent output. |
| Reading | A recovery record's epoch starts were not checked for order or range. | The decoder checks them. |

An absolute limit on the owner's LSNs would not have been enough. A survivor pushed to just below it would pass it
with its own writes, and then store a recovery record that neither controller can decode.

## Runs on 1.1.0

At 23a11c8, under ASan and UBSan, the 8 crash inputs of the earlier libFuzzer runs pass on all 14 targets.
`nvme_authentication` ran 10.5 million inputs in 4 x 240 s with no finding.
