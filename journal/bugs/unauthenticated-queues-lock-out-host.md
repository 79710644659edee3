# Unauthenticated connections used up a host's NVMe queues

Found by an independent model that read the code, and then reproduced.

**Symptom.** After 2,048 Connect commands with the NQN of a host that has a secret, every further Connect of that host was refused.

**Cause.** A queue counts for its host from its Connect on, and a discovery association never authenticates.

**Fix.** A controller keeps 1,024 such queues, and a further one closes the oldest. Refusing the new one would lock the
host out as well.

**Test.** `test_unauthenticated_queues_cannot_lock_out_a_host`.

**Cost.** During such a flood, a persistent discovery association of a host with a secret is closed too.
