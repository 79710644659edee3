# A rolled-back image replaced the good one permanently

Found by an independent model that tested the operator's tools.

**Symptom.** After a rollback, the secret was unreadable for 12 s during a start. Both controllers then booted the defective image
for ever, and the array stayed offline.

**Cause.** A rollback leaves the rejected image as the fallback. Eight error exits made it the primary, and `BootPolicy::fall_back`
discarded the good image.

**Fix.** External boot errors [no longer count](fallback-serves-old-enclosure.md), under any supervisor. Firmware without that fix,
and real crash loops, still reach the fallback, so the supervisor now swaps the slots unless the primary was on trial. It returns to
the good image if the other fails too. If the other one runs, the array converges to its assigned image.

**Not changed.** The rolled-back image remains the last resort after eight crashes in a row or a failed verification. To exclude it,
`BootDirective` would need a field that names the rejected image, and the controller would then stay down in those cases.

**Tests.** `ReturnsToConfirmedImageIfFallbackAlsoCrashesInLoop`, `test_image_on_trial_outlasts_an_external_boot_error`.
