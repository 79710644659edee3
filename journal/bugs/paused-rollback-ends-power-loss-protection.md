# A paused rollback had no power-loss protection

Found by an independent model that tested upgrades.

## Symptom

An array without batteries held a rollback with `--pause-at lower-format`. It still reported level 3, but a power loss of both
controllers left its volumes offline. No command withdrew the rollback.

## Cause

`enter_step` set `pending_format_level` although it paused, and that announcement ended the mode `journaled` at once. The same
followed `upgrade pause`, and lasted for as long as a rollback zeroed ranges, or waited for a lost block, a failed drive or a feature
that had come into use before the step.

## Fix

- The announcement is a transition of its own. It needs an operation that is not paused, a redundant array, and a configuration
  that can be converted. A pause clears it.
- `get_journal_format_level` keeps the journal and its pool while any volume has a home map. So they outlast the long part of
  the rollback, and end a few transactions before the level falls.
- `upgrade start` with the running image withdraws a rollback that is paused in `lower-format`. It restarts nothing and begins no trial.

A power loss within those last transactions has the result that it would have just after them, at level 2. The interval cannot be
removed, because a level 2 record cannot say `journaled`. It is longer if the enclosure cannot commit, and a pause then restores the journal.

## Rejected

Withdrawing the announcement whenever the conversion is blocked would also restore the checksums. But readiness is tied to
`UpgradeState.attempt`, so each new announcement would need a new attempt, which changes the revision that fleet commands rely on.
That was a mistake: see [stalled-rollback-ends-journal.md](stalled-rollback-ends-journal.md).

## Tests

The three `FormatChange.*SurvivesAPowerLoss` tests, `PauseAfterAnyTransactionOfARollbackRestoresTheJournal` and
`WithdrawnRollbackKeepsTheDataOfAVolumeCreatedDuringIt`, which were not run on
the old code. The original reproduction passes on real processes.

## Cost

One more transaction in each change of level. Writes wait for the journal until the end of `lower-format`.
