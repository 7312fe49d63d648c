# resize-5: a payment that was spliced in freed the money of the payout beside it

**Found by** the model that tested resizing. A shop spent its signed payout's money again before any confirmation, and its balance showed nothing going out.

**Cause.** The room for payments and the balance saw only the sum of the push and the payout.

**Fix.** A member's room leaves the push out until the lock, and the balance shows the two directions apart.

**Test.** `TestAPushDoesNotFreeTheMoneyOfThePayoutBesideIt`.
