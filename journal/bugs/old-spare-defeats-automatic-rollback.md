# A spare with older firmware booted a defective image for ever

Found by an independent model that tested the operator's tools.

**Symptom.** At format level 3, a spare with firmware 1.2.0 joined during an upgrade to a defective image. It stayed down, and
neither an automatic nor a manual rollback recovered it.

**Cause.** The rule that a spare first boots the upgrade's source runs on the spare, and 1.2.0 lacks it. The supervisor refused a
fallback that cannot read the level, and only a fallback recorded a `BootFailure`.

**Fix.** On trial, the supervisor records each failure even if it does not fall back, so an image that runs for a while reports
it and is rolled back. It returns to the spare's own image, which reports the failure and fetches other firmware, after three
failures of an image that never loaded the configuration, or after a crash loop. Falling back at once was rejected: the
spare may by then be the only controller, and its own image cannot serve.

**Open.** A spare whose supervisor also lacks this fix still needs its firmware reinstalled: only old code runs on it. Its partner
could withhold the target and assign it the source first, but `UpgradeState` would need a field to tell that from the
upgrade of one controller.

**Tests.** `test_old_spare_rolls_back_an_image_that_does_not_boot`, which is expected to fail with the previous supervisor,
`SpareFallsBackAfterThreeFailedBoots`, `ConfiguredSpareReportsEachFailureAndFallsBackOnlyInCrashLoop`.
