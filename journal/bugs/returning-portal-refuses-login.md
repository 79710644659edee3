# A login at a portal that had just left was refused for good

Found by an independent model that read the code, and then reproduced by removing a portal during a login.

**Symptom.** The login got status 0x0202, an initiator error, after which open-iscsi does not try again.

**Cause.** `check_authorization` gave one status for a removed host and for a missing portal. An adopted address that
returns to the partner is such a portal.

**Fix.** A missing portal gets 0x0301, Service Unavailable.

**Test.** `test_login_at_a_portal_that_has_left_may_be_retried`. It was not run with open-iscsi or with a returning address.
