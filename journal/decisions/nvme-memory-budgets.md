# Bounding the NVMe target's memory

A host can ask for 256 commands of 4 MiB on each of 2,048 queues, and the controller has about
256 MiB. The options were compared on paper; only the last was built.

- **One budget, and pause input when it is spent.** This deadlocks: the data of a write that already
  has its buffer and its R2T can be behind the command that paused the connection.
- **One budget, and answer "busy" when it is spent.** A host retries at once, so any deep queue of large
  commands becomes a retry loop.
- **Budgets by who returns the memory.** An in-capsule write is complete, so its memory returns without
  the host, and pausing for it is safe. A read or an R2T write waits as a 64-byte command while input
  flows. Admin queues have their own budget, because Linux does not repeat a failed ANA log read.

The first version overlooked that a paused connection keeps the input that it has read, up to 224 KiB,
or 448 MiB for one host. That input now has a budget too, and beyond it commands are answered "busy".
