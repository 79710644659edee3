# A rolled-back image replaced the good one permanently

Found by an independent model that tested the operator's tools.

**Symptom.** After a rollback, the secret was unreadable for 12 s during a start. Both controllers then booted the defective image
for ever, and the array stayed offline.

**Cause.** A rollback leaves the rejected image as the fallback. Eight error exits made it the primary, and `BootPolicy::fall_back`
discarded the good image.

**Fix.** External boot errors [no longer count](fallback-serves-old-enclosure.md), under any supervisor. Firmware without that fix,
and real crash loops, still reach the fallback, so the supervisor now swaps the slots unless the primary was on trial. It returns to
the good image if the other fails too. If the other one runs, the array converges to its assigned image.

**Second fix.** The rolled-back image was still the last resort after eight crashes in a row or a failed verification. The outgoing firmware
now marks its request as a rollback, and the supervisor stores that image's ID and refuses it once the restored image has passed its trial.
Inferring a rollback from a return to the fallback was rejected: the convergence after a crash loop looks the same.

**Third fix.** One crash of the restored image before its rejoin still brought back the rejected one, and discarded the restored one. It now gets the boots of a spare's image:
three until it has loaded the configuration, and then eight in a row. `UndoesARollbackOnlyIfItsImageCannotRun` replaces the test that required the former behavior.

**Cost.** The controller stays down in those cases. The rolled-back image still boots if the restored one cannot run, since only firmware can report that or fetch
another image, and under an older supervisor.

**Tests.** `ReturnsToConfirmedImageIfFallbackAlsoCrashesInLoop`, `test_image_on_trial_outlasts_an_external_boot_error`.
For the second fix, `NeverFallsBackToARolledBackImageAfterTheTrial` and `test_rolled_back_image_does_not_replace_one_that_fails_verification`.
