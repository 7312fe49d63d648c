# field-8: one machine's wrong clock kills a third of the invoices

**Found by** the model that tested faults known from the field.

**How it showed.** A jump of two hours that lasted 2 s expired a third of the open invoices for good. A clock that stayed wrong spoiled a third of the new ones, and nothing was logged.

**Cause.** One machine dates an invoice and another expires it, and they never compared clocks.

**Fix** (`replica/clock.go`). Each report carries its sender's date. A machine that is over 30 s from most of the clocks is unfit, and dates invoices by the others'. Handing over takes 2 s, in which
the harm would be done. So each turn checks its time against the others', and if that is outvoted its groups are given the last sound reading plus the monotonic time since.

A clock that others have agreed with, and that has not jumped since, is *confirmed*. Of two that differ, a confirmed one outvotes one that is not, so a jump or a start with a wrong clock is noticed with
one machine down. A starting machine drops another's packets for groups until they have compared clocks, for 1 s at most, so that it knows before it can lead.

**Tests.** `TestOnlyAClockThatIsOutvotedIsWrong`, `TestOfTwoClocksTheOneThatWasConfirmedIsBelieved` and `TestAStartingMachineComparesClocksBeforeItHearsOfGroups`. The script shows the jump on the real programs.

**Cost.** One more reading in each report, and a round trip at a start.

**Narrowed** by a second model, which refuted that two starting machines have nothing to choose by. Both are likeliest to start together after a power cut, which is also what resets a clock, and each has the date of its own log.
A clock that is over 30 s behind that gives way to one that is not. Both cannot give way. `TestAClockThatIsBehindItsOwnDiskGivesWayToOneThatIsNot` fails without it. It costs one `stat` at a start.

Having the earlier clock expire all invoices and the later one date them was weighed too. If the earlier is the wrong one, it would then lead every group.

## Given up

Two machines start with clocks that differ, while the third is down, and the wrong one is ahead, or not behind its log. A start on the wrong clock dates the log by it. Each sees the same of the other, so no rule can choose: `TestOpenBugAWrongClockIsNotNoticedWithOneMachineDown`. Block dates are no judge,
since a test chain may be idle for any time.

A confirmed clock that falls behind while it hears no other stays confirmed, and the first machine to return believes it, until the third is back. That machine sees just what it would had it started with a wrong clock itself.

## Fixed by not choosing

No rule can pick the right clock, but none has to. When the clocks differ and none is outvoted, the date is unknown: the hub makes no invoice, expires none and prunes nothing.
The rule about the log's date is gone. A clock that has run alone no longer outvotes another, which covers the one that fell behind unseen.

The price is availability. If one machine is down and another restarts with a wrong clock after some seconds, the survivor used to outvote it, and now invoices wait for the operator.
Dating invoices by the later clock and expiring them by the earlier would keep them coming, but a clock that is a year ahead would then make them payable for a year.

Tests: `TestOfTwoClocksThatDifferOneGivesWayOrNeitherIsBelieved`, `TestAClockThatHasBeenAloneOutvotesNoOther` and `TestNoInvoiceExpiresWhileTheDateIsUnknown`.
