# A handover after a recovery skipped the write lists

Found by an independent model that tested the runbooks.

**Symptom.** Both caches were lost during a destage, and `volume recover` ran with both replacements online. On the volume that was then
handed over, 112 to 208 of 1,024 blocks gave lasting media errors.

**Cause.** The recovery record shows that records were dropped only until the cutover. The empty log resynchronized at once, and the
handover cancelled the [replay of the write lists](recover-returns-media-errors.md).

**Fix.** The owner reports `in_sync` only after the replay has succeeded.

**Test.** `PartnerThatJoinsAfterTheRecoveryCancelsNoReplay`.

**Cost.** A recovered volume stays `solo` for as long as a write list or a listed page is unreadable.
