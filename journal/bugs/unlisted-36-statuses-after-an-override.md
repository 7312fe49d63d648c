# unlisted-36: statuses after an override

**Found by** the model that listed the known bugs of 0.4.0.

**How it showed.** A hub's payment failed, and a retry succeeded. An override then lost the retry, and the payment read `failed` until a peer proved the loss.

**Cause.** A shard reviewed its statuses only on a peer's proof. But the other groups often had proof at once, and the mail passed over it in silence.

**Fix.** A sender deletes a letter only after its receiver has committed it. So a shard that is asked to skip letters has lost confirmed records (`mail.Box.TakeProofOfLoss`), and begins its review.
That also covers an invoice that was paid in those records.

**Test.** `TestTheMailProvesThatAnOverrideHasLostTheRepeatOfAFailedPayment`, which also requires that an override which lost nothing changes no status.

**Cost.** One stored flag, from format 8 on. The shard's open invoices and failed payments become `unknown` sooner, and also when no channel of its own has gone back.

**No fix is possible for the rest** (`TestOpenBugAnOverrideKeepsAFailureThatItsLostRecordsRepeated`). The lost records may have read no letter that its sender has since deleted, or every group may go back together.
Every disk that is left is then the same as after an override that lost nothing. There a failure must stay final, and here it must not. Only a peer can tell the two apart, and its proof begins the review.
