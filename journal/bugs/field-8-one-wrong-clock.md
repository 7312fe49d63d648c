# field-8: one machine's wrong clock kills a third of the invoices

**Found by** the model that tested faults known from the field.

**How it showed.** A jump of two hours that lasted 2 s expired a third of the open invoices for good. A clock that stayed wrong spoiled a third of the new ones, and nothing was logged.

**Cause.** One machine dates an invoice and another expires it, and they never compared clocks.

**Fix** (`replica/clock.go`). Each report carries its sender's date. A machine that is over 30 s from most of the clocks is unfit, and dates invoices by the others'. Handing over takes 2 s, in which
the harm would be done. So each turn checks its time against the others', and if that is outvoted its groups are given the last sound reading plus the monotonic time since.

**Test.** `TestOnlyAClockThatIsOutvotedIsWrong` has the vote. A Go test cannot move the wall clock apart from the monotonic one, so only the script shows the jump.

**Cost.** One more reading in each report.

**Left.** With one of three machines down, the other two cannot tell which is wrong. A machine that *starts* with a wrong clock has no sound reading. If all start at once it can lead for its first seconds by its own.
Shifting its time would shift the monotonic reading too, on which other things rest.
