# `dyad host connect` ignored a DH-HMAC-CHAP secret

Reproduced by an independent model that tested the runbooks, on Linux 6.12.

**Symptom.** The script exited with 0, and the host had no path.

**Cause.** The script passed no secret, and `nvme connect-all` exits with 0 when every connection fails.

**Fix.** The array never returns a secret, so the command refuses such a host, and names the manual steps.

**Not changed.** With one controller down, the script still succeeds with half of the paths.

**Test.** `test_connect_script_uses_a_serving_controller_and_the_host_settings`, which fails without the fix.
