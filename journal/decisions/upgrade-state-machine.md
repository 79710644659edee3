# The upgrade state machine

The problem: an upgrade must finish or reverse after a crash, a replacement or a command at any
step, and a spare with any firmware must join, also in the middle of an upgrade. The options below
were compared on paper; only the chosen ones were built.

## A stored work list, or a stored assignment

The first sketch stored a direction and a list of controllers still to restart. It fails when an
upgraded controller is replaced by a spare with the old firmware: the list is empty, the upgrade
reports success, and the array is mixed. Spares would need a second mechanism that races the first.

The state now stores which image each slot must run. Commands and the automatic rollback change only
that. The next step is derived by comparing it with what the controllers report, so there is no
reverse sequence and no recovery code. A step whose reason has disappeared is planned again.

The exception is `restart`. If a rollback could cancel it, the partner could hand volumes back to a
controller that is about to exit. So the step records the boot ID that has to end, and only that
boot may cancel it.

## Two slots that are files, or two that are references

With two image files, staging overwrites the previous firmware, so `upgrade check` would destroy the
rollback image. The slots therefore refer to a small store of images named by ID.

## When the trial ends

Ending it with the upgrade would expose the image to load for only seconds. It lasts 30 minutes,
three times the fleet's default soak, or until activation. The array's state decides that, not a
timer in the supervisor, so the supervisor's fallback and the array's rollback agree.

SIGKILL is ambiguous: it comes from an operator, from a machine shutdown that reaches the controller
first, or from the out-of-memory killer. Three in one trial fail the image.

## Time

The watchdog counts its own ticks instead of comparing clock readings, so a paused machine loses one
tick however long the pause. The only timed wait in an upgrade is for hosts to leave the evacuated
controller. It is bounded because a host that uses all paths never leaves. Its two values, 120 ms
and 500 ms, follow from the report interval and have not been tuned.

## A gate that delays, or one that cancels

The independent audit found an upgrade that cycled from `precheck` to `restart` for minutes. The view is unbalanced for a
moment after each configuration change, hosts' reservation commands are such changes, and one false sample cancelled the
restart during the 3 s wait for iSCSI hosts. That condition now delays the exit and cancels nothing.
