# A released LUN was reused after a rollback, with `--lun`, or at the volume limit

Found by an independent model that reviewed the fixes.

**Symptom.** A mapping at LUN 2 was removed, and the array was rolled back to 1.2.0. A new volume got LUN 2, and accepted a write there.

**Cause.** Only the automatic allocation at format level 3 knew the [reserved LUNs](unmapped-lun-reused.md), and it too took one if no other was left.
With 1,024 volumes, a new one also got the NSID that had just been released.

**Fix.** When the level is lowered, the unused NSID of each reserved LUN goes to `released_nsids`, which 1.2.0 honors.
`check_no_address_reuse` compares the configurations before and after each change of volumes or mappings, and refuses a recently released LUN or NSID.

**Rejected.** Refusing only while the host is connected: a disconnected host is the one that queues writes.

**Cost.** Such a change needs `--force`. That includes `volume create` with 960 or more volumes, once every NSID has been used and a host has an NQN.

**Still open.** Older firmware records no releases, and maps an existing volume at its default LUN even if that is reserved.

**Tests.** `NewVolumeAvoidsAReleasedLunAfterARollback`, and the three `ManagementApi` tests with "Released" in their names. All fail without the fix.
`test_host_options_apply_to_any_spelling_of_its_name` reused LUN 0: it now expects the refusal, and then passes `--force`.
