# A fenced controller with a slow control thread kept its hosts

Found by simulator seed 1557, during the other fixes of this release.

**Symptom.** With 659 ms for each iteration of a's control thread, b took over at once, but a read still waited over 2 s.

**Cause.** Controller a learned of the fence only from its own failed transaction and a table read, which takes several iterations. Until it
exited, it kept its paths. The shortcut through the mailbox covered only a slow I/O thread.

**Fix.** The mailbox names every boot that its sender has fenced.

**Test.** `FencedControllerWithASlowControlThreadExitsWithinThePauseLimit`.
