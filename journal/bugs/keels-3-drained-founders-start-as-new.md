# keels-3: drained founders start from the directories that `init` made

**Found by** the model that tested the narrowing of [heirs-2](heirs-2-restored-founders-become-a-second-hub.md).

**How it showed.** Three drained founders were started from those directories, on hosts that had stayed up. They ran as a new hub, and had a phone that had slept through the move force-close its live channel.

**Cause.** The mark was read only for a disk that had gone back, and an empty log never counts as one. That was meant to let a new hub start from the same seed.

**Fix** (`readLastWord`). A founder's directory with no log is refused too. A hub that is restored from the seed on such a host is then refused as well, rightly if the drained machine's heirs still run. The message names the file to delete if they do not.

**Test.** `TestADrainedMachineStartsEmptyButNotAsAFounderAgain`, which failed before. The finder's case `init` and its control pass.

**A second gap** showed when that script was rerun: two founders of three started, in the control too. The mark was written at the first round after the last replica had left, and a machine is stopped sooner than that.
It is now written when the drain begins: `TestADrainIsRememberedFromItsBeginning`, which failed before.

**Cost.** A machine whose disk goes back in the middle of its drain no longer catches up by itself. It is as one that is down, until its directory is emptied or the mark is deleted.

## A founder that was down

It never hears of its drain, so it leaves no mark.

**Fix** (`replica/growth.go`, `hesitation` in `core/restart.go`). The host also remembers how many machines the hub has had, once one is added. A directory that knows fewer stays out of its groups until some machine names the others,
a fellow member is found running, or the operator overrides. One member on an old disk hears that at once. Three drained founders never do, and their status says why they wait.
The rule only delays a join, so it elects no leader that the old one could not. The 3 s of listening begin when the wait ends, or the founders would overrule the machine that they had just heard of.

**Tests.** `TestRestoredFoundersWaitForTheMachinesThatTheirHostsRemember` fails without it. `TestOneFounderOnADiskFromBeforeAMachineWasAddedCatchesUp` guards the other side. The finder's cases `down` and `down init` pass, and so does the control.

**Cost.** If the added machines are lost for good, founders that are restored on hosts which have stayed up need an override. So does a hub that is restored from its seed there.

**Wrong guess.** The count was first kept beside a drain's mark. An operator who deleted the mark, as told, then met a second wait, which an existing test showed.

## Given up

A founder that was stopped before any machine was added knows nothing, on its disk or its host. That stays with heirs-2.

## Since then

The [freshness mark](../freshness-mark.md) outlasts a reboot, and has replaced the notes in shared memory about added and drained machines. Its entry has the tests, and what is left.
