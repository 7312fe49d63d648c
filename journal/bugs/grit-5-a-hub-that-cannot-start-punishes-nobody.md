# grit-5: a hub that failed at every start punished nobody, unless its disk was full

**Found by** the model that tested storage faults in 0.6.0.

**How it showed.** With one bit changed in an old event, 20 starts of a lone hub ended with the checksum's error, and none looked for cheats.

**Cause.** The daemon called `PunishOnce` after a failed start only for `ENOSPC`.

**Fix.** It does so after every failed start, whatever the cause. If the log cannot be read to its end, it goes by the part that can, and says so.

**Test.** `TestALoneHubThatDamageKeepsFromStartingPunishesACheat`.

**Cost.** A hub's failed start takes as long as it needs to read the chain.
