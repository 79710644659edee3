# A rollback left a cache in shared memory

Found by an independent model that tested upgrades.

## Symptom

A controller was killed and started again after a rollback had lowered the level. Release 1.2.0 then ran on the link to the live
cache, which it never saves, so an orderly reboot lost the cache.

## Cause

That boot restarted into the older image before it had opened its cache. `restart_controller` asked the medium whether its
*mapped* cache was live, and there was none.

The supervisor's fallback had the same effect: once the level was 2, it could boot 1.2.0 after a crash, with the cache still live.

## Fix

- Until the cache is open, the link at the boot decides whether it is live. The restart then takes the orderly stop, which
  [saves an unopened cache](stop-during-boot-skips-cache-save.md).
- The boot directive keeps level 3 while the cache is live. Every release's supervisor then boots the newer firmware again, which
  moves the cache to the disk and lowers the directive.

Moving the cache before the level falls would need one more restart of each controller, and was not built.

## Tests

`test_controller_that_boots_during_a_rollback_saves_its_live_cache` fails on the old programs and passes.
`AgentTest.SupervisorFallsBackOnlyOnceTheCacheSuitsTheOlderImage` covers the directive.

## Cost

Such a restart waits for the save, as every other restart of that rollback does.
