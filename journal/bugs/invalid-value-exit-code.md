# An invalid value exited with 1

Found by an independent model that tested the operator's tools.

**Cause.** Only the errors of the command line's parser gave 2. Sizes, durations and names are checked later, or by the array.

**Fix.** Every `kInvalidArgument` gives 2.

**Cost.** A script that compares the code with 1 must accept 2.

**Tests.** `test_dry_run_check_and_refused_upgrades_start_no_array` and one test in `test_sharing.py` expected 1, and now expect each error's exact code.
