# keels-3: drained founders start from the directories that `init` made

**Found by** the model that tested the narrowing of [heirs-2](heirs-2-restored-founders-become-a-second-hub.md).

**How it showed.** Three drained founders were started from those directories, on hosts that had stayed up. They ran as a new hub, and had a phone that had slept through the move force-close its live channel.

**Cause.** The mark was read only for a disk that had gone back, and an empty log never counts as one. That was meant to let a new hub start from the same seed.

**Fix** (`readLastWord`). A founder's directory with no log is refused too. A hub that is restored from the seed on such a host is then refused as well, rightly if the drained machine's heirs still run. The message names the file to delete if they do not.

**Test.** `TestADrainedMachineStartsEmptyButNotAsAFounderAgain`, which failed before. The finder's case `init` and its control pass.

**A second gap** showed when that script was rerun: two founders of three started, in the control too. The mark was written at the first round after the last replica had left, and a machine is stopped sooner than that.
It is now written when the drain begins: `TestADrainIsRememberedFromItsBeginning`, which failed before.

**Cost.** A machine whose disk goes back in the middle of its drain no longer catches up by itself. It is as one that is down, until its directory is emptied or the mark is deleted.

## Given up

The finder's case `down`: a founder that is stopped before its drain never hears of it, so its host has nothing to remember. That stays with heirs-2, and the manual says so.
The host could remember that machines had been added. But that is also true of one member on an old disk, which must start and catch up, so the choice would belong to the restart rule. That change to consensus was not tried, for a scene that takes three restores against the manual.
