# Arrays that timed out did not count against the fleet's limits

Found by an independent model that tested upgrades.

**Symptom.** With `--domain-concurrency 1` and a short `--array-timeout`, three arrays of one failure domain were upgrading at once.

**Cause.** `admit_arrays` counted only the state `running`, but an array continues after it has timed out or stopped answering.

**Fix.** An array counts for as long as its latest status shows the operation in progress. The arrays for which such ones leave no capacity are
left out of the waves, so other domains continue and the command ends.

**Cost.** Those arrays stay pending until a rerun.

**Test.** `ArraysThatTimeOutOrStopAnsweringKeepTheirShareOfTheLimits` fails without the fix.
