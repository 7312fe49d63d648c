# oath-4: a hub keeps a payment that the policy rules out

**Found by** the model that played a dishonest peer, on the real programs.

**How it showed.** A hub offered to splice in, for no fee, a payment that was outside the policy's range or came after the policy was removed. The wallet gave up its preimage, and got nothing of 300,000 sat.

**Cause.** The policy said no by a fee limit of 0, which a fee of 0 passes. The trust itself was fixed when the invoice was made.

**Fix.** `Registry.trusts` says whether an invoice trusts a peer with a total now. A push, a price, an opening and an HTLC on an unconfirmed channel all ask it. A payment below the range may still use an unconfirmed channel, since it buys nothing and the upper bound is what limits a theft.
A hub could also keep an ended consent alive by repeating its question about an opening. A repeat now extends nothing unless the policy still allows the payment.

**Tests.** `TestAWalletGivesNoPreimageForAPushThatItsPolicyRulesOut`, `TestAnUnconfirmedChannelPaysOnlyWhatThePolicyNowTrustsItWith` and `TestRepeatedOffersDoNotKeepAConsentThatHasEnded`.

**Cost.** An unconfirmed channel refuses a payment above the policy's range, or after the policy is removed, until it has confirmed.
