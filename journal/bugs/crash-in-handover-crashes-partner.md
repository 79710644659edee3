# A crash in a handover crashed the partner

Found by an independent model that checked a record of clients' requests.

**Symptom.** The owner was killed just after it had stored a handover, under writes with destage. The new owner failed the `CHECK` in
`VolumeOwner::update_mode`, so hosts lost every path until it had rebooted.

**Cause.** A role begins only once the log has released the records below the checkpoint, and the planner evicts a lost partner without
waiting for that.

- With batteries, the eviction read the former partner's `commit_lsn`, which lags behind the handover. It stored a `journal_start_lsn` that
  claimed records which no journal has.
- Without batteries, the stored state was right. The owner was created in `solo` with a continuing journal, which the `CHECK` took for a new one.

**Fix.** A volume commits the inherited records when it learns of the handover, and a new owner starts a stored journal before it checks
the mode. Taking the inherited LSN in the planner was rejected: after a takeover, inherited records can be uncommitted.

**Test.** Both parameters of `CrashAtHandover` in `sim_test` fail without the fix. It has no cost.
