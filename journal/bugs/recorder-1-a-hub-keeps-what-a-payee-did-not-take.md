# recorder-1: a hub keeps what the payee of a trampoline payment did not take

**Found by** the model that checked recorded histories. Two phones paid one outside invoice, their hub split both payments, and the payee claimed one half of each. Both paid in full, and the hub booked 400,000 sat as fees.

**Cause.** A relay has one incoming HTLC, which must be collected whole at the first preimage. `endRelay` took all that had not been spent for the fee.

**Fix** (`payer/refund.go`). The fee is only what is left of the price. What was not delivered is booked as a `gain`, and returned to the payer by a keysend, which is booked as a `loss` under the same hash. The refund is an ordinary stored payment of the Payer. It begins again after every failure that can pass, at the payer's next connection or the next block.

**Options that were dropped.** A debt is repaid by a new channel, so a payer and a payee in league would get channels for free. A lock on the hash covers only payers at one hub, and adds a round between shards to every relay. A different `total_msat` for each relay would keep the sets apart, but makes every split payment overpay.

**What is left.** After a doubt, or a close that left a part undecided, the hub cannot know what was delivered. `relay.Unsure` then leaves the surplus as a `gain`, with a warning. That field needs format 8, so refunds begin with `cluster finalize`.

**Test.** `TestEachOfTwoPayersGetsBackWhatThePayeeDidNotTake`.
