# Takeovers at format level 4, in memory

**The question for an idle 32-core VM:** at 150,000 op/s, what do requests wait for after a takeover, in `cached`, `large` and `aged`, and under uniform writes?
A smaller array on a shared VM cannot answer it. It carries the uniform writes that the full size does not, and its waits are mostly waits for a CPU.
