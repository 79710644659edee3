# `--accept-data-loss` hangs running controllers

Found by an independent model that reviewed the fixes.

**Symptom.** Below format level 3, the command ran on current files while both controllers kept running. Host I/O hung, and the status was `redundant`.

**Cause.** Since [accepted-old-store-reuses-volume-id.md](accepted-old-store-reuses-volume-id.md), the command advances every epoch. It keeps the table's
generation, so a controller keeps its cached table and its old epochs.

**Fix.** That commit advances the generation.

**Test.** `Media.HaveANewGenerationAfterAnAcceptedLossAdvancesTheEpochs`.
