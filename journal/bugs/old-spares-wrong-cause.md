# Two old spares looked like a wrong certificate

Known since [the secrets were sealed](../decisions/sealed-secrets.md).

**Cause.** Firmware before 1.3.0 presents the stored placeholder certificate, which the client refuses like any other.

**Fix.** The client looks at the refused certificate. Only the placeholder has an array's subject and no management address. It still trusts
nothing: the result only selects the error message.

**Test.** `test_status_names_old_firmware_that_cannot_decrypt_the_certificate`.
