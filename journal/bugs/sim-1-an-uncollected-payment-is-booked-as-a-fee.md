# sim-1: a payment that a close never brings in is booked as a fee, or as a gain

**Found by** the simulator, once it demanded a `loss` row for every forward that the hub paid for and did not collect: 13 seeds of 300 in `small-claims`. 5e3de31 has it too.

**How it showed.** The hub had claimed a payment of a few hundred sat, its payer knew the preimage, and the channel closed with it as dust or as an output not worth claiming. The export had it in the `close` row's
fee. If the payer learnt the preimage only after the close, there was a `loss` and then a `gain`, of money that the miners had, and the `close` row grew in a period that was over.

**Cause.** One decision served two questions: whether the payer is refunded, which reverses an invoice, and whether we get the money, which the books want.

**Fix.** The Closer writes such an HTLC off, once, whatever its payer knows. A later reversal or its undoing then enters no row. Only our own claim, 3 deep, enters the `gain`.

**Tried first.** Working the rows out at each export, from the outputs that are unspent. It is shorter, but a row then moves between periods when the peer takes the output.

**Tests.** `TestAPaymentLeftInACloseIsALossUntilItIsCollected`, `TestBothEndsAgreeOnASmallPaymentAfterAClose`, `TestAForwardThatOutlastsTheCloseThatLostItIsInTheBooks`, and the simulator's `checkLosses`.

**Cost.** A close that had settled under 5e3de31 and is not yet archived has the amount moved from its fee to a `loss`, once, at the upgrade.
