# One image for every component

## Problem

Ten arrays upgraded in 22 s, and then `fleet activate` failed on all ten. The image had only the controller, the enclosure came from the package,
and no check looked ahead to the activation. Format level 4 needs a new enclosure too.

## Options

**The image's layout.** Release 1.3.0 must verify and boot the image, and it accepts exactly one program. A second format would need a
release in between. So `dyad-firmware` contains all four programs, and an environment variable selects one. The image grew from 7.4 MB to 13.8 MB.
`argv[0]` was the first choice, but a script loses it, and scripts are how the tests make one component defective.

**The supervisor.** It could execute its successor in place. But the lab has no service manager, and systemd cannot tell the package's
program whether its successor crashed or the machine failed, so a defective one would not roll back. As a child of the package's supervisor, it falls under the
existing boot policy with no new state. The cost is one more process, and a boot loader that only a package replaces.

**The enclosure.** Always running it under a supervisor is one code path less. But then a start on wrong files would back off for ever
instead of exiting, and everything that uses its process ID would change. So the package's program serves in the main process until the first image.

**Who decides.** The enclosure and `dyad-portals` have no state machine. They report what they run and store, and both controllers send what the
report lacks. So no kill needs a recovery rule. The report rides on the heartbeat reply, whose absence identifies 1.3.0, and the protocol version is unchanged.

**The order.** Reversing it for a rollback would let an enclosure that cannot restart block the rollback of crashing controllers. Each
component has to work beside both releases anyway, so the services come last in both directions.

**`--dry-run`.** It used to guess obstacles from the status's warnings, and missed the load, the keys and the image's levels. A check of only the manifest
would not work on 1.3.0, which is where it is needed first. It now stages the image.

## Measurements

One run each, on a 32-core VM with a load average near 60, so they are only indicative. The lab array had about 600 op/s of verified load.

| Case | Longest wait of a host |
|---|---|
| Four changes of every component's image | 247 ms |
| The enclosure crashes on trial, and the array rolls back | 134 ms |
| The enclosure hangs on trial, and the array rolls back | 950 ms |

Under systemd, the step from 1.3.0's package, an upgrade and a rollback passed with no host error. The emulated guests served 30 of the 40 op/s
offered, so the waits of that run, up to 101 s, say nothing about a pause. The first attempt installed the three packages one after the other, and had not finished after 10 minutes.

## Known gaps

- The package step drains each controller from the workstation. If that command is killed at that point, the controller stays drained
  until the command is repeated there.
- Two builds with one version count as the same program while the package's runs.
