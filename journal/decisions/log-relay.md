# A log that cannot stall a service

## Problem

Release 1.2.0 wrote each line with a blocking `write`, on the calling reactor. With the log's file system frozen, the
survivor of a crash blocked at the first line of its takeover, and served nothing. The supervisor and the enclosure
had the same fault.

## Options

| Option | Outcome |
|---|---|
| `O_NONBLOCK` on standard error | Rejected on paper: it has no effect on a regular file |
| A queue and a writer thread, such as spdlog's asynchronous logger | Rejected on paper. A write to a frozen file system is uninterruptible, so a killed or fenced controller would keep its sockets and its cache lock, and never boot again. A kill would also lose the queued lines, and the supervisor, which forks, would have a second thread |
| A non-blocking pipe and a relay process | Chosen. The kernel's pipe is the bounded queue, and it outlives its writer |
| `splice` in the relay | Rejected on paper: it holds the pipe's lock while it writes to the file |

The controller inherits the supervisor's pipe, which keeps their lines in order. Under release 1.2.0's supervisor, it
starts a relay of its own. A line is cut to `PIPE_BUF`, so that it is queued whole or not at all.

The cost is that a line reaches the file slightly after its call returns, so tests must wait for it.

## Core dumps

`PR_SET_DUMPABLE` is the usual way to keep memory out of core dumps, but it also hides `/proc/PID` from profilers and
from a lab that does not run as root. `RLIMIT_CORE=0` is ignored for a piped `core_pattern`. So the services set
the limit to 1, which the kernel treats as "no dump" for a pipe too, and clear `coredump_filter`.
