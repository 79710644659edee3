# Both copies of a table sector can be on one block device

Found by an independent model that tested block devices.

**Symptom.** After the loss of one of 12 devices, 4 of 24 blocks gave media errors instead of 2. With 4 devices it was 12 instead of 6, and with 2 it was all of them.
With 8 it was exactly 3.

**Cause.** The second copy is 12 drives after the first, and drive N is on device N modulo the number of devices. So the copies share a device if that number divides 12.

**Open.** Only another stored layout separates them: a distance that is coprime to 24. No other assignment of drives to devices fits existing arrays.
That change of format was not made. `KnownIssue.TableCopiesShareADevice` shows the bug.
