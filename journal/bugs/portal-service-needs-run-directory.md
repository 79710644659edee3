# `dyad-portals` needed a writable `/run/dyad-portals`

Found by an independent model that read [the fix that added the directory](local-user-blocks-portal-service.md).

**Symptom.** The service exited if it could not create its socket file, although the controller also tries the abstract name.

**Fix.** It logs either socket's error, and exits only if both fail.

**Test.** `test_service_starts_without_a_writable_socket_directory`.
