# DH-HMAC-CHAP

**Only the NULL group.** Without a secure channel, Diffie-Hellman only keeps an eavesdropper from testing guesses of a weak
secret, and `nvme gen-dhchap-key` makes random keys of at least 256 bits. It would cost two modular exponentiations on an I/O
reactor for each of the 1,080 queues that 60 hosts reconnect during a rejoin. Linux always offers NULL. Nothing was measured.

**Every queue authenticates.** An I/O queue's Connect needs only a host NQN and a 16-bit CNTLID. For the same reason, an I/O
queue that closes before it has authenticated does not end the association that it named.

**An I/O queue claims its ID when it has authenticated.** In 1.1.0 its Connect took the ID, renewed the keep-alive timer and made
the association count as a host path. Now the queue sets its bit in an atomic mask of the association, so the claim needs no message
to the control reactor. It still counts against the queue limits, which bound memory.

**Setting a secret ends no association.** Otherwise the command would take all paths from a running host at once.
