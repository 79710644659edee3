# Other hosts' connections closed a valid discovery queue

Found by an independent model that read [the earlier fix](unauthenticated-queues-lock-out-host.md), and then reproduced.

**Symptom.** Once 1,024 queues of any hosts had not authenticated, a further one closed the oldest, usually a persistent discovery association.
256 hosts with two ports can reach that number when they reconnect.

**Cause.** The limit protects each host's own queue count, but was shared by all hosts.

**Fix.** It applies to each host. Beyond 4,096 in total, the host with the most such queues loses its oldest.

**Test.** `test_unauthenticated_queues_of_other_hosts_close_no_discovery_queue`. The earlier fix's test could pass through the handshake timeout. Its
first queues are now discovery queues, which have none.
