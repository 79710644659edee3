# A drained controller holds an ALUA host's writes

Found by an independent model that checked a record of clients' requests. Open, and no fix has been tried.

**Symptom.** After a mirror cut, forwarded writes wait 20.3 s on a drained controller, although the owner serves the host. Without the drain they wait 0.8 s.

**Cause, from reading.** Beside a drained controller, an unconfirmed session at the partner does not count, so `Nexus::submit_task` sets `has_no_other_path`.
Nothing evaluates that flag again while the request waits for its outcome.

**Test.** The case `drained-controller-holds-writes`.
