# hunches-3: a restored light phone repeated addresses

Found by the model that tried hunches. This also ends the first part of unlisted-22, in which such a phone never saw a later deposit to an address that a full phone had given out.

**How it showed.** A phone had given out 60 addresses. After a restore its new ones were its former 51st to 55th, though the manual says that it skips 500.

**Cause.** It skipped half of its own gap of 100, and watched no further than that gap.

**Fix.** It skips 500, as a full phone does. It looks at the addresses in between, and up to 1,000, once in 144 blocks, and a find there causes a replay.
Watching them always would cost each start 1,000 subscriptions, which is a third of what a metering server allows freely.

**Test.** `TestARestoredLightPhoneSkipsAndStillWatchesAFullPhonesAddresses`.

**Cost.** One stored number, and 0.2 MB with each server once a day.
