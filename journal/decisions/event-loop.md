# One event loop on two pollers

## Problem

The controller needs io_uring, and epoll where a container denies it. Two complete loops would duplicate the hard parts:
buffering, pausing, moving a connection between cores, and callbacks that destroy their own object.

## Decisions

- **Only `Poller` differs.** Events carry a descriptor and a generation, never a pointer, so a late completion for a
  destroyed stream is dropped without reference counts.
- **Sends use `MSG_DONTWAIT` on io_uring too.** They finish inside the submit, so the output buffer is never pinned and
  may grow or move. The cost is one more `io_uring_enter` before a sleep, to deliver `on_drain`.
- **Buffers return to a per-loop pool when empty**, so 1,000 idle connections hold none.
- **The sleep flag is a marker in the job inbox's head word.** One compare-and-swap publishes a batch and tells exactly
  one producer to write the eventfd.
- **A bulk stream leaves multishot receive.** With multishot alone, a sender that keeps its socket full delivered
  2,162,688 bytes in one iteration. Above 64 KiB in an iteration, a stream now gets one 224 KiB read per iteration, and
  returns to multishot after 16 short reads.

## Measurements

`io_benchmark echo`: CPU microseconds per round trip of 4 KiB each way, both ends in one loop, three alternating runs of
0.5 s. The machine was a 2-core AMD EPYC VM on Linux 6.18 with compilers running, so only the direction is meaningful.

| Connections x depth | io_uring | epoll |
|---|---|---|
| 1 x 1 | 16.9, 15.1, 16.6 | 14.6, 14.4, 14.5 |
| 60 x 3 | 6.3, 6.7, 5.8 | 5.2, 5.4, 5.5 |
| 1 x 128 | 2.1, 2.0, 2.0 | 1.5, 1.5, 1.5 |
| 500 x 1 | 29.5, 28.3, 18.4 | 31.5, 19.5, 18.6 |

## Wrong guesses

- **That io_uring would be cheaper.** At 60 x 3 it makes one system call where epoll makes about 80, and still costs
  more. Both profiles are mostly the TCP stack. `_copy_to_iter` takes 9.4% on io_uring and 3.7% on epoll, probably
  because provided buffers are used in FIFO order, over 8 MiB, while epoll reuses one. The gap at 1 x 128 is unexplained.
- **That a multishot receive would miss a TCP reset that arrives together with data**, as
  [reported](https://github.com/axboe/liburing/issues/1549) for the end of input on Unix sockets. With the hangup poll
  removed, the test for it still passed on Linux 6.1 and 6.18. The poll stays, since paused streams need it.
- **The first fairness test could not fail.** Its sender ran on the same loop, so the send limit bounded the input. Its
  replacement fills the socket directly, and fails without the bulk-stream rule.

## Not yet measured

Both backends under the whole controller on a quiet machine, which should decide what `auto` means; a smaller buffer
ring; registered descriptors; and adaptive spinning (`max_spin`), which stays off until then.
