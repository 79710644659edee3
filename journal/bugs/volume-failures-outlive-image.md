# A volume was quarantined for the crashes of other firmware

Found by an independent model that tested the operator's tools, from reading the code.

**Symptom.** After three crashes on one volume, the image that a rollback or an upgrade installs would leave that volume unserved
for 10 minutes.

**Cause.** The entries of `<cache_file>.failures` did not say which image had failed.

**Fix.** The unused upper half of an entry's volume ID holds a checksum of the image ID, and a boot counts only its own image's
entries. Earlier firmware truncates the field, and reads the file as before.

**Test.** `IgnoresFailuresOfOtherImages`.
