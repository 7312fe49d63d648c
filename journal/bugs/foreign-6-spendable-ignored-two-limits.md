# foreign-6: `spendable_msat` promised what a channel with another implementation refused

**Found by** the model that tested against other implementations.

**How it showed.** An idle channel with lnd showed 890,000 sat as spendable, and refused half of that: at 150 sat/vB, or when lnd had set `max_htlc_value_in_flight_msat`.

**Cause.** The view knew neither that setting, nor the limit on what a close that is held up may lose. A spliced peer meets the second by a cut of its allowance.

**Fix.** `Channel.largestOffer` has the limits on one HTLC that no wait lifts, including an opener that cannot pay for an output. The view, and so quotes and the payer, keep to it.

**Test.** `TestAllThatIsSpendableCanBeSentToAnotherImplementation`.

**Cost.** None.
