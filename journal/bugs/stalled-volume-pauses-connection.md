# A stalled volume's writes paused their NVMe connection

Found by the model that fixed [buffer-reserve-starves-command.md](buffer-reserve-starves-command.md).

**Symptom.** Behind 150 held writes of 16 KiB for a stalled volume, a write to another volume was not read from the socket.

**Cause.** A held in-capsule write keeps its buffer for up to 20 s, in the budget whose exhaustion pauses the connection.

**Fix.** A command that is held after its first expiry moves its charge to the budget of limited volumes. The catalog cannot say which volume is
stalled soon enough: a host fills its queue before the stall is detected.

**Test.** `HeldWritesOfAStalledVolumeDoNotPauseTheirConnection`.

**Cost and limits.** Held writes can take that budget's 64 MiB without any limited volume. Other commands still wait 150 ms for each
budget's worth of such writes ahead of them. Reads, R2T writes and iSCSI commands are not moved, and rely on each volume's share of the reserve.
