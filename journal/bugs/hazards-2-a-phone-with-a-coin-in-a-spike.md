# hazards-2: a phone with a coin cannot receive in a spike, and is told nothing true

**Found by** the model that tried the known hazards.

**How it showed.** At 300 sat/vB a phone with 1,600,000 sat in its wallet refused every payment as `busy`. Its `receivable_msat` was 387,670 sat, and there was no warning and no alarm.

**Cause.** A node with no reserve refuses while its commitment is under the market, and this one could not pay so much. The rule went by the setting, and not by what the wallet holds.

**Fix.** When the opener cannot reach the market, that refusal asks the wallet to hold a coin for the commitment's child (`channel/backing.go`). The payer's next try is taken. The coin stays while any
payment to us is in flight and the spike lasts, and otherwise goes back after 2 blocks. Until one is held, the alarm and `receivable_msat` say what the channel can take, and so an invoice has its warning.

journal/no-coin.md refused to go by the wallet because coins come and go. A coin that is held does not. Deciding the first try would have meant storing an HTLC that waits for the wallet, which the switch has no state for.

**Tests.** `TestAPhoneWithACoinReceivesInASpike`, `TestThatCoinGetsTheCommitmentMined`, `TestTheCoinOfAPaymentThatIsNotTriedAgainGoesBack`, `TestAPhoneSaysWhenItsCommitmentCannotReachTheMarket`.

**Cost.** The first try fails as `busy`, and an invoice made before it has the warning although it can be paid. While the spike lasts, anyone who keeps sending payments keeps one of the phone's coins from being withdrawn.
