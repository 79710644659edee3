# A mildly slow solo owner was never replaced

Found by the simulator's seeds, once their thread slowdowns lasted until a repair.

**Symptom.** An owner with a thread that was 24 to 78 ms late needed over 2 s for its partner's resync, and requests waited as long.
Seeds 9784, 9848, 11248, 12636 and 19947 of 459ba90 show it.

**Cause.** A takeover that needs a replay had a tolerance of 125 ms, and one from a synchronized cache of 23 ms. The slow thread
prevented the resync that the lower tolerance required.

**Wrong step.** The seeds first excused every pause in that state. That hid the bug, and is undone.

**Fix.** Both takeovers have the tolerance of 23 ms. It is still 125 ms while the detecting machine is congested, or beside release 1.2.0,
and the owner must be four times slower than its partner. With only this change, the five seeds pass.

**Test.** `Detector.EligibleJoinerReplacesAMildlySlowOwner`, and the seeds without their exemption.

**Cost.** A solo owner whose machine starves it of CPU is replaced sooner, and that takeover replays the journal.
