# raft-1: an override lets two empty machines outvote the survivor, and the hub comes up with nothing

**Found by** the model that tested replication.

**How it showed.** Two disks were lost, and the operator overrode on both new machines as the manual says. The survivor's report was half a second late. The hub came up
with no invoice, channel or coin, and the survivor stopped with the advice to move its directory aside.

**Cause.** An override threw away the reports in hand, listened for 0.5 s, and went on with whoever had answered. A timer decided which disks existed.

**Fix** (`replica/core/override.go`).

- An override keeps the reports, and lasts until the replica joins, also through a copy that breaks off.
- It excuses bad disks, and the members that were silent when it was given. One of those is passed over only once the Host finds it *gone*: no link, no way round, and
  no byte for 10 s. For any other it waits without limit. One that reports and then dies needs a second override.
- If no disk that answers has a record, nothing is excused. An empty hub helps nobody. If the third disk is lost too, the operator starts that machine empty.
- Two that have restarted wait for a sidelined machine that answers, and not just for 3 s.
- The overruled machine says that its directory may be the only copy, and the manual says how to go on from either history.

`group.Env.Overrides` tells a state machine how many overrides came before it. It is the term's upper half, so it needs no record, and counts those of earlier releases.

**Tests.** `TestAnOverrideWaitsForEveryDiskThatCanBeReached`, `TestEmptyDisksDoNotGoOnWithoutTheLastOne`, `TestASurvivorThatDiesAfterItsReportNeedsAnotherOverride`, `TestEveryLaterAppIsToldOfAnOverride`.

**Cost.** An override takes up to 10 s from the machine's start or the other's last byte, where it took 0.5 s. A machine that is linked and never answers must be stopped first, which the status says.

**Considered.** Excusing at once a machine whose port refuses. That is also a survivor in the middle of a restart.
