# A limit on a busy volume stalled the host's other volumes

Found by an independent model that tested the clients.

**Symptom.** A volume with 120 outstanding reads of 1 MiB was limited to 8 MB/s. Reads of another volume on the same connection then waited 9 to 15 s, on both protocols.

**Cause.** A command chose [its budget](buffer-reserve-starves-command.md) once, when it arrived.

**Fix.** A new catalog moves the waiting commands of limited volumes to the other list, and the charges of started ones to the other budget. Moving only the
waiting ones would leave 16 MiB of an iSCSI session's buffers to drain at the limited rate.

**Test.** `NewLimitFreesTheBuffersOfEarlierCommands` and `NewLimitFreesTheMemoryOfEarlierCommands`.

**Cost and limits.** An NVMe queue keeps a list of its requests. A charge stays where it is if other limited volumes have used up that budget and its reserve.
