# An unreadable `write-counts` turned off the check of old copies

Found by reading the code. If the file could not be opened or read, as with a wrong owner, every drive passed its check, and the enclosure started without a message.

**Cause.** `WriteCountFile` ignored the result of `openat`, and took a failed `pread` for a drive that has no record yet.

**Fix.** Both errors fail the start, and name the file. The exception is a file that is absent and cannot be created for lack of space: it has no record to ignore, and a
full file system must not stop reads. The first sync then logs a warning.

**Tests.** `WriteCounts.VerifyNoDriveIfTheirFileCannotBeOpened` and `VerifyNoDriveIfTheirFileCannotBeRead`.

**Cost.** After a media error in that file, the enclosure starts only once the operator has removed it.
