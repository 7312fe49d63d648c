# payments-6: money that has just arrived is refused for good

**Found by** the model that tested payments.

**How it showed.** A payment within two round trips of being paid failed as `insufficient_funds`, and its key stayed failed. A quote said the same where the payment said `busy`.

**Cause.** A settled HTLC counted as arriving only while its removal was being held back on purpose. It is just as unspendable while that is on the wire. The quote did not count it at all.

**Fix.** Every settled HTLC counts, and a channel's view has the sum as `Arriving`, for quotes and first payments.

**Test.** `TestMoneyThatHasJustArrivedIsBusyAndNotLacking`. **Cost.** None found.
