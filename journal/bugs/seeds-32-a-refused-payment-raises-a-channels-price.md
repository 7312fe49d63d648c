# seeds-32: a payment that the payee refuses raises an unpaid channel's price

Found by the simulator: `splicelab sim --corner arrivals --seed 32`, at 5a934998.

**How it showed.** A wallet was opened two channels for one payment that it would take. The first stayed unpaid, at the hub's cost.

**Cause.** The hub asks a payee about a payment before it opens a channel, but did not before it resold an unpaid one to another order.
A payment with a wrong secret waited on a dearer order, and took the channel that had just been opened for a cheaper one. The payee failed it.
No channel is sold for less than it is owed, so the cheaper order needed another. A probe of a dearer invoice did the same.

**Fix.** The hub asks before it resells, too. The price still rises if the payee agrees and then fails the payment, as with a cancelled hold invoice.
Such a payment could have had a channel of its own, so there is still at most one for each payment that the payee has agreed to. A payee that cannot be asked is treated as before.

**Test.** `TestAPaymentThatThePayeeWouldRefuseTakesOverNoUnpaidChannel`. The seed passes, with its check unchanged.

**Cost.** One round trip to the payee before an unpaid channel is resold.
