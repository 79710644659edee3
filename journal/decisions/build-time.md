# Build time and the debug tier

## Problem

A first `make demo` of 1.2.0 took 17.5 minutes on 2 busy cores. The median translation unit read 195,000 lines of library
headers for 820 of its own, and each instantiated the same templates.

## Options

Measured on a 2-core AMD EPYC VM, which is faster than the one above.

| Option | Result | Decision |
|---|---|---|
| One translation unit for each module | All programs and tests: 4.5 CPU-minutes. A module takes 3 to 6 s, and the CLI 17 s. Seven private names collided | Kept |
| The same for an older release, through `CMAKE_PROJECT_INCLUDE` | 1.2.0's three programs and 1.0.1's controller: 3.2 CPU-minutes together. Files whose names collide compile alone | Kept. The programs are cached by commit outside the checkout |
| A shared precompiled header on top | `volume` 3.0 to 2.4 s, `telemetry` 6.1 to 4.6 s | Not kept: it would hide missing includes of library headers, and the target is met without it |
| `-O0` on top of that | `volume` 1.6 s, `telemetry` 2.4 s | Only for test bodies |

A unity build hides a missing include within one module. That shows as a compile error when files change, never as a wrong
program.

## The debug tier

`DCHECK` tests a global flag instead of a macro. A compile-time tier would build the whole firmware a second time for the
simulator, and the simulator would then no longer run the objects that ship. The cost is one predictable branch for each
`DEBUG_ONLY(check_invariants())`.

## Selecting format level 3

An option for the lab, the simulator and `upgrade activate` was planned. The image's manifest already states its highest
level, and every upgrade rule reads it from there. So `level-3.img` is the same program with another manifest, and the
default changes with one constant.

## Result

On a 2-core VM with its packages installed and no compiler cache, `make demo` of 1.3.0 took 8 minutes, against a target of 6. That
includes building release 1.2.0 for `previous.img`. The system tests alone take about 30 minutes in series, so CI misses its 30 minutes.
Two pytest workers took 12 and 17 minutes for the two halves of the suite beside other load, which is no gain, so CI stays serial.
