# unlisted-36: statuses after an override

**Found by** the model that listed the known bugs of 0.4.0.

**How it showed.** A hub's payment failed, and a retry succeeded. An override then lost the retry, and the payment read `failed` until a peer proved the loss.

**Cause.** A shard reviewed its statuses only on a peer's proof. But the other groups often had proof at once, and the mail passed over it in silence.

**Fix.** A sender deletes a letter only after its receiver has committed it. So a shard that is asked to skip letters has lost confirmed records (`mail.Box.TakeProofOfLoss`), and begins its review.
That also covers an invoice that was paid in those records.

**Test.** `TestTheMailProvesThatAnOverrideHasLostTheRepeatOfAFailedPayment`, which also requires that one which lost nothing begins no review.

**Cost.** One stored flag, from format 8 on. The shard's open invoices and failed payments become `unknown` sooner, and also when no channel of its own has gone back.

## With no proof

The lost records may have read no letter that its sender has since deleted, or every group may go back together. Every disk that is left is then the same as after an override that lost nothing, and we had called that unfixable, since there a failure must stay final.

But no row has to change. For 30 days, a lookup, a list and the history *show* a failure from before the override as `unknown` (`payments/shown.go`). Its key can still try again. A further failure of such a payment is stored as a doubt, since a payee refuses an invoice that is paid.

The lead was to end that once the channels that could have carried a repeat have agreed. A failed payment keeps no route, a repeat may bring other hints, and a hub always has phones that stay away. So that would be a survey of every shard which never ends, and it was not built.

**Test.** `TestAFailureThatAnOverridesLostRecordsMayHaveRepeatedIsUnknown` replaces the expected failure.

**Cost.** After an override that lost nothing, true failures read `unknown` too. No event tells of either change. A repeat whose peer is away for over 30 days reads `failed` again until that peer returns (`TestOpenBugAFailureIsShownAgainAMonthAfterAnOverride`).
