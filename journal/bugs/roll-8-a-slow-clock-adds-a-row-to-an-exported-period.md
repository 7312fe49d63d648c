# roll-8: a slow clock added a row to an exported period

Found by the model that replayed the known bugs.

**How it showed.** A phone restarted with its clock 70 minutes slow, and its payment was dated in an hour that it had exported.

**Cause.** Dates were floored only at two hours before the newest block.

**Fix.** After a start they are also floored by the group's latest stored date, unless that is over two hours after the newest block. That floor runs on at half speed, so a right clock overtakes one that a fast clock left.

**Test.** `TestAClockThatIsAnHourSlowDatesNothingBeforeAnEarlierRow`.

**Cost.** After a clock that was up to two hours fast, rows are dated late for up to four hours.

**What is left.** An export stores nothing. So a period that ends after the group's last row or event can still gain one, as can any period if the clock steps back while the node runs.
