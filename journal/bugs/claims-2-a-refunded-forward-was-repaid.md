# claims-2, roots-7: a hub repaid or conceded a forward whose payer it had refunded

**Found by** the model that tested claims (claims-2), and the model that traced the roots of the bugs (roots-7).

**How it showed.** A payee pinned the hub's close until the payer was refunded. It then showed its claim in the mempool and let the hub's timeout win. The hub opened a channel that pushed it the whole forward, and counted nothing against the limit on strangers. A message with the preimage had the hub never send its timeout at all.

**Cause.** The outgoing channel accepted an unmined preimage at any time, although it is worth something only while the incoming HTLC can be collected.

**Fix.** `Closer.pastConceding` is the one rule for a message, a claim in the mempool, and a preimage that was put by during a race. Once the incoming HTLC has under 3 blocks left, only a mined claim makes the forward paid, and that counts as a loss toward the limit. The hub goes on with its timeout.

**Not taken.** The incoming channel could confirm each debt by a letter. That would have waited for `cluster finalize`, and would not have mended roots-7. If a payer takes its HTLC back although the preimage came in time, the hub still repays the payee, and that loss counts toward the limit on the payer's side.

**Tests.** `TestAClaimThatIsShownAfterThePayersRefundEarnsNoRepayment` and `TestAPayeesWordAfterThePayersRefundDoesNotStopOurTimeout`.

**Cost.** A payee that returns a whole expiry delta late must win the race on chain. Its word no longer stops the timeout.
