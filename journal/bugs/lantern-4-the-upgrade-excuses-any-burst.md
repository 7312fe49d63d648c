# lantern-4: the upgrade excuses a burst of any size

**Found by** a model that tried to break the fix of [tiller-1](tiller-1-a-burst-across-the-upgrade.md). A customer came back 1,000 blocks after the upgrade, added 400 outputs at 50 sat/vB, and published. The hub paid a fee of 1,748,100 sat, of its 1,830,000.

**Cause.** My fix refused nothing in the first commitment. I had judged that no worse than the earlier release, but it was far worse than the commit before.

**Fix** (`channel/upgrade.go`). Only twice the outputs are excused. That still takes each of tiller-1's bursts that was signed before the upgrade.

**Test.** `TestAnUpgradeExcusesAtMostTwiceTheLimitOnFees`.

**Cost.** An honest burst of more than that stops its channel, as in edges-2.

## Given up

A peer that has signed nothing since the upgrade can have a close cost twice its limits: 544,760 sat against 300,000 in `TestOpenBugAQuietPeerPassesTheLimitOnFeesOnceAfterAnUpgrade`.
That goes to the miners, but a child of up to 400,000 sat also lets it take back less than that, if it was in flight at the upgrade. An honest repeat is the same messages, and refusing one cost a hub 697,241 sat with no cheat at all.
A limit in time was not built: it would only have the cheat come sooner.
