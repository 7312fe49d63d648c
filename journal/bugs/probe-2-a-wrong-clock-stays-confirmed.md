# probe-2: a wrong clock that was outvoted stays confirmed, and outvotes a right one

**Found by** the model that tried to break the round's fixes. It came with the fix of [field-8](field-8-one-wrong-clock.md), and was never released.

**How it showed.** A virtual machine was paused for 45 s, and rightly called unfit. In a rolling restart a sound machine then took its word, handed it every lead, and dated invoices that had expired.

**Cause.** Only a jump cost a clock its confirmation, and a pause or a drift shows none. A machine that started beside one right and one wrong clock was never confirmed.

**Fix** (`credit` in `replica/clock.go`). A clock that is outvoted is unproven until others agree with it. Two confirmed ones that differ are *contested*, and outvote nobody. A machine's own clock counts toward a majority,
and one that was outvoted stays wrong while the others are away.

**Not chosen.** Making both of those two unproven. The first to notice would then give way to the other.

**Tests,** which fail without each part: `TestAClockThatFellBehindOutvotesNoRightOne` and `TestAnOutvotedClockStaysWrongUntilItIsSetOrAgreedWith`. The finder's script passes. **Cost.** None.
