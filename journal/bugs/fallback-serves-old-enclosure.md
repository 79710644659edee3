# The fallback image served an enclosure that the firmware had refused

Found by an independent model that tested the operator's tools.

**Symptom.** After an upgrade from 1.2.0 and before its activation, both controllers booted against an old copy of the enclosure's
directory. Reads returned overwritten data, and cached writes were lost.

**Cause.** The firmware refused the copy with an error exit. The supervisor counts that against the image, and booted 1.2.0, which
has no such check. Every other external boot error took the same path: the configuration file, the secret, the addresses, the cache's disk.

**Fix.** An image that has loaded the configuration on this machine before logs such an error, waits 1.2 s and exits with the
restart code. No release's supervisor counts a restart after more than 1 s. The errors of a new image, and a state or cache that
the image cannot decode, still count.

**Rejected.** A new exit code is a failure to installed supervisors. Waiting within one boot would keep the state that was read
from the old copy, and would need a retry loop around each cause.

**Cost.** The first retry comes after 1.2 s instead of at once. Later ones come sooner than the backoff's 3.2 s.

**Test.** `test_image_on_trial_outlasts_an_external_boot_error`.
