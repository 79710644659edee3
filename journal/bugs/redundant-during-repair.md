# A volume is `redundant` while a corrupt record is repaired

Found by the [independent audit](../measurements/independent-audit.md). It is open, and no fix was built.

A controller asks for the other copy as soon as it finds the damage, so the repair takes one round trip. The partner's report is up to 100 ms old,
and the damage itself goes unnoticed until the scrub or a read reaches it. A flag in the report would therefore remove only a small part of the time
in which the state is wrong. If the partner does not answer, it is evicted. If neither copy is intact, the status has `destage_stalled`.
