# `dyad enroll` could replace a serving controller

Found, by reading, by an independent model that reviewed the fixes.

**Cause.** Since [the reinstall runbook's fix](reinstall-runbook-refused.md), one stopped controller and one untrusted certificate count as an
unreachable array. With an outdated certificate file, the command then skipped its check that the controller is offline.

**Fix.** It asks the controller that it would replace, and refuses if that one has the untrusted certificate, unless it resumes its own enrollment.

**Test.** A step before the enrollment in `tests/package/test_package.py`.
