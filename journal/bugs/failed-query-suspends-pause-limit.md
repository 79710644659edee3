# A canary passed while its pause limit was suspended

**Found by** repeating `test_long_pause_halts_every_rerun_until_retry` on a busy 32-core VM. In 7 of 96 runs, the canary passed although it exceeded `--max-pause`.

**First fix.** Any failed query counted as a fault, which excuses pauses for 15 s. Now only an outage of the API of at least 1 s does.
The test then failed in 1 of 144 runs.

**Wrong guess.** That the status has no pause figure in a controller's first second.

**Cause.** An array could finish its soak without one sample in which the limit applied. A real fault, such as a takeover on a busy machine,
suspends the limit for 15 s. And the status has only the longest pause of 10 s, so one from before the upgrade hides every shorter one.

**Second fix.** The soak does not advance while the status shows a pause above the limit, excused or not.

The unchanged system test then passed 144 of 144 runs on a 32-core VM with a load average above 50. Which of the two cases caused the last failure is not known.

**Cost.** Up to 15 s for each such pause.

**Tests.** `CanaryDoesNotPassWhileAFaultExcusesItsPauses` and `CanaryDoesNotPassWhileThePauseOfItsBaselineHidesANewOne` fail without the second fix.
`OnlyAnApiOutageOfASecondExcusesAPause` covers the first.
