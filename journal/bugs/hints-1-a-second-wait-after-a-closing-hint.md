# hints-1: a payment waits twice after a hint to a closing channel

**Found** by the recorded check, and repeated on the real programs: 40 s, where 3576d47a and the control take 20. It costs no money.

**Cause.** The hub now holds the first try on the payee's other channel, and remembers the wait under that channel. The second hint names the same
channel, so `heldElsewhere` takes it for the start of a new attempt.

**Fix.** A parked payment keeps the channel that its hint named, and the wait is remembered under that. Since unlisted-46 it is stored too.

**The first fix lost money.** It put the hinted channel back into the offer before deleting the parked row, whose key holds the channel. So the row stayed, and the next leader
failed a payment that the payee had been given. Seed 232 of the simulator found that through the export, before any release. `TestAPaymentThatWaitedForAnotherChannelThanItsHintLeavesNoRow` holds it.

**Test.** `TestAPaymentWaitsOnceThoughItsFirstHintNamesAClosingChannel`.
