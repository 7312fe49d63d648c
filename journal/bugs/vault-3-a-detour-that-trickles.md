# vault-3: a detour whose second link trickles is never left

**Found by** the model that tested backups, restores and upgrades.

**How it showed.** Of four machines, one link was cut and the next carried 1,000 bytes a second. A third of `GetBalance` calls got `no_answer` for all 90 s, though the way through the fourth was sound.

**Cause.** An echo listed every link that was up, also one that its own machine avoided.

**Fix** (`mesh/detour.go`). An echo also lists the links that are prompt, and a way that is prompt throughout comes first. Leaving the others out would lose the only way, where it is slow.

**Test.** `TestADetourWhoseSecondLinkTricklesIsLeftForASoundOne`, which failed before. In the finder's script none of 744 calls now fails.

**Cost.** A few bytes in an echo, which no release has.
