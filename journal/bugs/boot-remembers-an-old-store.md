# A boot that first saw an old store refused the right one

`test_image_on_trial_outlasts_an_external_boot_error[old_enclosure]` began to run at format level 3 when `previous.img` became 1.3.0.
It then timed out in 4 of 6 parallel series of up to three runs, on a busy 32-core VM.

The enclosure ran on an old copy, and controller b connected to it while booting. Before b had compared that store with its cache file,
the enclosure restarted on the right files. b's witness knew only the old copy's run, so it refused the right store as one that
"descends from an old copy". Opening the cache needs the enclosure, so b neither finished its boot nor exited. No data was at risk, but the array
stayed solo until b was restarted. Release 1.3.0 has the same code.

A boot without shards has served nothing, and nothing has confirmed what its witness knows. So it now exits when the witness finds an old
store, and the next boot judges by the cache file. That gives the same protection as a boot that had begun a moment later.
Resetting the witness in place was not tried: the boot has also read the old copy's configuration.

`OldMedia.BootThatFirstSawThemAcceptsTheRightOnes` fails without the fix.

## A running controller stored the old copy's position

Level 4's seed 13637 at commit 92ace72 looked like the same bug, but has another cause, at every level from 3 on. Controller a was paused, judged
b stalled, and reached the old copy 18 ms before b had posted its refusal. It did not use that enclosure, but took its verdict on b as confirmation,
and stored the copy's run in its cache file. Every later boot of a then refused the right files. No data was lost.

Two places decided whether the partner could still refuse a restarted enclosure. The position is now stored only once the enclosure may be used.
`OldEnclosureCopy.IsNotRecordedInTheCacheFileBeforeThePartnerCanRefuseIt` fails without the fix.
