# A takeover from older firmware read every ring whole

Found by an independent model that reviewed the fixes.

**Symptom.** With a cache of 2.5 GiB, a takeover from a solo 1.2.0 controller took 2.1 s instead of 0.06 s, on a loaded VM.

**Cause.** The first fix for ring gaps read the whole ring if it found no commit mark, and older firmware leaves none.

**Fix.** That scan is bounded. The same takeover then took 0.29 s. See [ring-gap-ends-log.md](ring-gap-ends-log.md).

**Test.** That model's script. No test in the project checks the bound.
