# A drive that returned stayed failed

Found by an independent model that checked a record of requests.

**Symptom.** After an outage, an intact drive with 4 KiB sectors failed every command as "overwritten" until the enclosure restarted.

**Cause.** A short read of the label marked the drive as overwritten. Only a label write cleared that, and a failed drive gets none.

**Fix.** The probe of each second also clears it, if the label is the current one.

**Test.** `DriveOutage.EndsOnlyWhenTheCurrentLabelReturns`.

**Cost.** One more read for each probe of such a drive. It still fails commands between its return and that probe.
