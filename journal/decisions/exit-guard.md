# Closing a killed controller's sockets before its memory is unmapped

## Problem

Linux tears down an exiting process's memory before it closes its files. With 2 GiB of cache mapped, the peer of a
killed process saw its connection end after 345 to 709 ms. The target for a whole takeover is 50 ms, with 8 GB.

## Options

| Option | Verdict |
|---|---|
| Rely on heartbeat timeouts | Every crash would cost as much as a hang, and a restart would still wait for ports and the lock |
| The supervisor resets the sockets | It is killed together with the controller |
| Huge pages | They depend on the mount, and were disabled on the test machine. The mapping asks for them anyway |
| A process that shares the memory and the descriptor table | Chosen, and the only one built |

The guard's reference keeps the memory alive, so the owner exits quickly. The guard wakes on a pidfd, which is readable
only when all the owner's threads have ended, so a successor cannot take the lock while a store is still possible.

- Closing descriptors is not enough. A pending io_uring request holds its socket, and the mapped ring holds the request.
  So the guard first resets each TCP socket with `connect(AF_UNSPEC)`.
- A mapping holds its file open, so the lock is on a separate file.
- A thread in a long uninterruptible system call delays the pidfd. So the cache medium populates, unmaps and deletes in
  steps of at most 4 MiB.

## Measurements

`io_benchmark exit BACKEND 2GiB 0|1`: milliseconds after SIGKILL, three alternating runs, tmpfs with 4 KiB pages. The
machine was a 2-core AMD EPYC VM on Linux 6.18, with a load average of 3 to 4 from compilers.

| Backend | Guard | Peer's `on_close` | Memory unmapped |
|---|---|---|---|
| io_uring | no | 417, 345, 569 | 418, 345, 570 |
| io_uring | yes | 0.8, 4.0, 6.7 | 2,725, 336, 4,634 |
| epoll | no | 553, 400, 709 | 554, 400, 711 |
| epoll | yes | 2.8, 1.2, 5.9 | 351, 2,620, 4,990 |

With the guard, the cache lock was acquired less than 0.1 ms after `on_close`. The path has three wake-ups in a row
(owner, guard, peer), each of which competed for a busy core. An idle machine and 8 GB are still to be measured.

The cost is in the last column: at nice 10 on busy cores, unmapping takes up to ten times longer, and a deleted cache
file keeps its space until then. So creating a cache waits up to 5 s for space.

Creating the 2 GiB file took 4.0 to 9.8 s in these runs, on the one thread that a 2-core machine gets.
