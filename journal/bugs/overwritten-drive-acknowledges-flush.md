# The sync of an overwritten drive succeeded

Found by an independent model that tested the drives.

**Symptom.** A drive file was overwritten with an old copy while in use. A write was destaged into that copy, and its record was released. After the
current contents had been restored, the block gave a media error (3 of 3 runs).

**Cause.** There were three:

- A sync that found the old copy only omitted its write count. It counted no failure, so the flush or FUA write succeeded.
- The first sync after a label write compared nothing, and left the detection to the next label write, which follows the flush.
- On tmpfs, a flush did not look at the drives at all.

**Fix.** The detection counts as one sync failure, so every change since the last sync fails. The first sync after a label write reads the label.
Flushes and FUA writes on tmpfs check the drives too.

A first version counted a failure in every sync of an overwritten or truncated drive. A rejected write also makes its drive dirty, so that would have
failed each flush of the connection for the whole outage.

**Tests.** `FailTheSyncOfADriveThatWasOverwritten` and `FailUnsyncedWritesOnceALabelWriteFindsAnOldCopy`. The finder's script, on tmpfs, passed 2 of 2 runs.

**Cost.** One more read of the label for each label write. On tmpfs, a flush advances the count of each changed drive.
