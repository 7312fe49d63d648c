# roll-8: a slow clock added a row to an exported period

Found by the model that replayed the known bugs.

**How it showed.** A phone restarted with its clock 70 minutes slow, and its payment was dated in an hour that it had exported.

**Cause.** Dates were floored only at two hours before the newest block.

**Fix.** After a start they are also floored by the group's latest stored date, unless that is over two hours after the newest block. That floor runs on at half speed, so a right clock overtakes one that a fast clock left.

**Test.** `TestAClockThatIsAnHourSlowDatesNothingBeforeAnEarlierRow`.

**Cost.** After a clock that was up to two hours fast, rows are dated late for up to four hours.

**The rest.** An export stored nothing, so a period that ended after the group's last row could still gain one, as could any if the clock stepped back while the node ran.
Each group now stores the date of an export, at most once an hour, and floors its dates by that hour (`Feed.Exported`). Flooring a running node by its last row would also have dated rows late after every fast clock, and on nodes that export nothing.
See `TestASlowClockAddsNoRowToAnHourThatHasBeenExported`.
