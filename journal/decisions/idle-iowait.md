# Idle loops count as iowait

Linux accounts a sleep in `io_uring_enter` as iowait while any request is pending, so an idle array looks like a busy disk.
Commit d52247f let an idle loop sleep in epoll on the ring's eventfd instead, and was reverted: an idle loop then often woke
only at its next timer.

| Idle lab, mean of 20 | With d52247f | The epoll back end |
|---|---|---|
| iSCSI login | 24.1 ms | 0.34 ms |
| Two TEST UNIT READY commands | 9.2 ms | 0.08 ms |

The likely cause, not confirmed, is that the kernel defers the eventfd's signal. The accounting is cosmetic, and the latency is
not. Linux 6.15 has `IORING_ENTER_NO_IOWAIT`, and the loop now passes it. Older kernels still count the sleep.
