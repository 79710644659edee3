# A slow connection made a new holder choose an old root

Two of the first 1,000 simulator seeds at format level 4 lost an acknowledged write (303 and 605, at commit cdcf9c3). Only seed 303 was traced.

One drive had silently lost the newest root, and two had it. The new holder read all three. The stale copy arrived first, and the connection
then stalled for 10 ms. The search gave up on its two slowest devices after 5 ms, although their headers had shown a higher sequence. It
committed a successor of the old root, whose map lacked a record that the volume's marker had already released.

So one lost write and an ordinary delay were enough. The search took a delay of the connection for two failed drives.

| Option | Effect |
|---|---|
| Always wait for every drive | A hung drive stops each takeover, against rule S10 |
| Keep 5 ms, but prove the connection with a round trip | Disks often take over 5 ms under load, so the loss stays possible |
| **100 ms, measured between two round trips on the reads' connection** | A hung drive that is not yet suspect delays a takeover by 100 to 200 ms. Failing and suspect drives cost nothing |

The root's model test allowed 20 ms for a takeover with two hung drives, and now allows 220 ms in that case only. A lost write and two drives
that hang for over 100 ms are three faults, and still give an old root.

## No timeout is safe against three faults

[A marker for each root](../decisions/root-marker.md) later replaced the quorum and its timeout.

A root on w devices is found by a search that omits two, beside two that lost their write, only if w is at least 5. With three copies, the timeout
only defines when a slow drive counts as faulty: the search is correct if lost copies, failed drives and drives slower than the timeout are two in all.

| Option | Gain | Cost |
|---|---|---|
| **Three copies and 100 ms** | | KI-78. A takeover waits 100 to 200 ms for a hung drive, so the model's 220 ms shows a real exception to rule S10 |
| Five copies and no timeout. Not built | Two lost writes beside two slow drives are safe, and no takeover waits | Each root writes 5/3 as much, and waits for the slowest of five. With two failed it needs seven devices, so five or six still need the timeout |
