# birth-1: a new hub said that it had lost settlements

**Found by** the model that led the fixes, when the script of stress-3 could not find settlement 1. The fix of unlisted-37 caused it, so no release has it.

**How it showed.** A hub first ran some time after `spliced init`, with a block in between. Its first settlement had the number 1799487182, and `spliced settlement show 1` said that the hub had lost records in a restore.

**Cause.** Such a hub reads the chain from the time of its `init`. The control group had one setting for that height and for the height of a restore from the seed, and took either for a restore.

**Fix.** `control.Config.FromSeed` says which it is. A late hub may also be a copy of one that has since run, but it then skips numbers when a peer proves that, as any restored hub does.
The wallet still treats both alike. That only makes it look further and skip some addresses, which a copy needs before any proof comes.

**Test.** `TestANewHubThatStartsLateHasLostNoSettlement`. The script of stress-3 holds again.

**A wrong guess.** The script was first taken to be out of date, and amended to accept any number. That change is undone. **Cost.** None.
