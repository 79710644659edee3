# A resumed controller serves an old copy of the enclosure's files

Open. Found by the seeds, once they included copies that only one controller can detect. It was not tried on real processes.

**Symptom.** One controller is paused, the files are copied, and it resumes as the enclosure starts on the copy. Of 15,000 seeds, 297
used the copy, and three more read a stale counter, 10 to 16 ms after the swap.

**Cause.** The refusal is in the partner's mailbox, which the next heartbeat reads. The controller finds its mirror session closed
before that, fences its partner on the copy and serves.

**No fix was built.** Transactions and reads would all have to wait for the partner's verdict on each new enclosure process.

**Test.** `KnownIssue.ResumedControllerUsesAnOldEnclosureCopyBeforeItsPartnerRefusesIt`, an expected failure. Random seeds omit the pause.
