# The guest kept a udev rule that the test had removed

**Found by** CI. `test_fio_and_postgres_have_no_error_through_crash_swap_upgrade_and_rollback` waited 180 s for its NVMe paths,
before any fault.

**Reproduction.** The test's set-up alone failed in 28 of 393 boots on a 32-core VM. Every time, all 12 paths were live, and
paths had the rule's I/O timeout of 252 ms instead of Linux's 30 s.

**Cause.** The test deleted `71-dyad-nvme.rules` in the running guest and ran `udevadm control --reload`, which succeeded. udev 252
still applied the rule to some or all of the connections that followed. Why it did is not known. The array has no part in it.

**Wrong guesses.** An association that expires during its set-up, a lost ANA event, and resets from reloading the guest's firewall.

**Fix.** That guest boots without the rule (`has_nvme_rules`). `measure_pauses.py --linux-defaults` had the same mistake. No
assertion, limit or workload changed.
