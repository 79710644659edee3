# The iSCSI front end

**What is shared with NVMe.** Both targets use the volume service, the liveness proof, the memory
budgets, the worker group, the handshake set and the catalog index of `src/frontend`. Their task
lifecycles stay apart. An NVMe association spans reactors, and has a status that Linux retries on any
path. A SCSI session is one connection, and every status either fails the path or retries on it. So the
SCSI layer resubmits a busy request itself, for up to 5 s. That first included COMPARE AND WRITE and reservation
changes, which could then take effect twice. They now get ABORTED COMMAND. Since a request that merely
expires in a volume's queue looks the same, libiscsi's CompareAndWriteAsync then failed, so a session
submits only 8 of them at a time.

**No paused input.** NVMe pauses a connection that is out of memory. An iSCSI host pings on the same
connection, and with the host settings it drops the path after a second. So iSCSI answers TASK SET FULL.

**A replacement timeout of 0.** multipathd overwrites open-iscsi's timeout with `fast_io_fail_tmo`, whose
minimum is 1 s. With `fast_io_fail_tmo off` it leaves the timeout alone, and 0 becomes possible.

**Confirmed paths.** A login does not make a path usable: multipathd must check it and reinstate it. An
upgrade that restarted the second controller in between would leave a default host with no path, which
is an I/O error. The target cannot see the reinstatement, only the check. multipathd 0.9.4 may collect
a check's result a tick later, hence the 2 s.

**Wrong guesses.**

- Debian's cloud kernel has no `scsi_dh_alua`, so the 6.1 guest now has the generic kernel.
- With an unmap granularity in the Block Limits page, QEMU 7.2 sent GET LBA STATUS before large reads, and
  failed an alignment assertion of its own on 4096-byte blocks. The page now reports none.
- GET LBA STATUS could only say "mapped or unknown". libiscsi 1.19 expects its reply to start at the next
  physical block, not at the requested one. It is not implemented.
- WRITE SAME of 0 blocks first meant "to the end". libiscsi's WriteSame10.UnmapUntilEnd then failed: it sends
  a block of 0xFF with the UNMAP bit and expects zeros, while the array writes the block that it was given.
  The array still does, but now sets WSNZ and refuses a count of 0, which that test checks instead.
- A drained controller was assumed to stay unavailable. It reopens its mirror session and forwards, so a
  host without failback would have stayed until the controller was pulled. It now reports standby.

**Limits of the conformance suite.** Version 1.19 reports a skip as a pass, and skips some tests silently.
LUNResetSimpleAsync is one: the test before it destroys the session. MultipathIO.Reset covers the reset.
It also takes INVALID FIELD IN CDB without a field pointer for an unimplemented command, which hid
ReportSupportedOpcodes.OneCommand until the array sent one.

**A session that did not reconnect.** The lab's link proxy accepted a connection and closed it at once while the controller
was down. Both series of crashes behind it ended with the guest's paths incomplete after 300 s. Without it, all 11 recovered.

The cause is in open-iscsi 2.1.8, and its commit 9f20745, in 2.1.9, fixes it. If the connection closes after `bind_conn` and
before the first login request, `iscsi_login_eh` reopens it without `stop_conn`. The kernel's cleanup flag stays set, and every
later `bind_conn` fails with ENOTCONN. A guest reconnected for 40 s to each of two proxies, with no delay between attempts:

| The proxy closes | Connections | Afterwards |
|---|---|---|
| 0.03 to 10 ms after the accept | 1,874 | Failed until `iscsid` was restarted, with "can't bind conn" at each attempt |
| At the client's first byte | 2,060 | Logged in |

A proxy cannot refuse, since it learns the target's state only after the accept. It now closes at the first byte, as a machine
does that rebooted after the TCP handshake. The login test's own proxy had the same race.

**96 volumes.** An emulated guest assembled all 384 paths, but fio then wrote less than 400 KiB in 180 s. The guest logged RT
throttling, so multipathd's checkers were the first suspect. The second was udev, whose stock rules kept four emulated CPUs busy
for five minutes. But the stall remained after udev had settled. fio had never started: 96 multipath names take 4,415 characters,
and it refuses more than 4,096. The script now uses `/dev/dm-N`, and prints fio's output if it exits. Replacing udev's
rules by a minimal set, to start faster, gave no result in three runs of about three minutes.

On eight emulated CPUs, fio then took 128 s to start. Device nodes that udev does not watch, with `--invalidate=0`, cut QEMU's
load from over seven cores to under two, but fio had still not started after 50 s. With `--disk_util=0` it starts in 2 s.

At 5fe805b, five crashes then paused writes for 2.4 to 2.8 s, over the 2 s limit. Of that, 2.3 to 2.7 s passed between the guest's
`detected conn error` and `session recovery timed out after 0 secs`. `__iscsi_block_session` starts that timer only after it has
blocked every LUN. With `rcu_expedited` set and nothing else changed, the interval was 20 to 180 ms, and the pause 109 to 421 ms.
Later kernels, which use `scsi_block_targets` there, and real CPUs have not been measured.
