# leads-6: a refund in a spike pays up to the whole coin

**Found** by the model that tried the other testers' leads: 19,207 sat of a coin of 20,000.

**Cause.** A refund followed the market with no limit but the coin.

**Fix.** It pays `PatientFee`, and however long it waits no more than a twentieth of the coin, or 10 sat/vB. A settlement's refund is bound by the settlement's budget.
The limit can leave a coin waiting through a spike, which is just when a claim needs it. So `Lend` gives such a coin to a pressing claim that would replace both the refund and the old claim.

**Tests.** `TestARefundWaitsOutASpike`, `TestAClaimWithADeadlineTakesACoinThatWaitsForItsRefund`. The tester's script wants the coin spent while the market stays at 175 sat/vB, which only the bug does.
Its set-up also needs the hub to pay that rate for a commitment that no HTLC waits for, which known-7 ended. The first test plays its scene and lets the spike end.

**Cost.** A small coin is pending for as long as the market is dear.
