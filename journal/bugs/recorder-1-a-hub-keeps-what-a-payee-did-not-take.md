# recorder-1: a hub keeps what the payee of a trampoline payment did not take

**Found by** the model that checked recorded histories. Two phones paid one outside invoice, their hub split both payments, and the payee claimed one half of each. Both paid in full, and the hub booked 400,000 sat as fees.

**Cause.** A relay has one incoming HTLC, which must be collected whole at the first preimage. `endRelay` took all that had not been spent for the fee.

**Fix** (`payer/refund.go`). The fee is only what is left of the price. What was not delivered is booked as a `gain`, and returned to the payer by a keysend, which is booked as a `loss` under the same hash. The refund is an ordinary stored payment of the Payer. It begins again after every failure that can pass, at the payer's next connection or the next block.

**Options that were dropped.** A debt is repaid by a new channel, so a payer and a payee in league would get channels for free. A lock on the hash covers only payers at one hub, and adds a round between shards to every relay. A different `total_msat` for each relay would keep the sets apart, but makes every split payment overpay.

**The first fix gave up too early.** It kept the money if the payer's channel closed, and after every restart of a lone hub.

- A refund now ends only when it is paid, or its payee itself refuses it. So it waits for any later channel. When 1,024 wait on a shard, the smallest gives way: with "first come", dust could have crowded out every honest refund.
- A doubt alone no longer makes a relay `Unsure`. The doubtful offers already tell whether a lost state can have paid a part: it cannot if the peer confirms the channel. So only a part that ends by a close, by its expiry, or with no result makes it so.
- The refund's preimage is derived from the relay's onion secret. A restored hub that ends the relay again then repeats the same keysend, which an honest phone takes once.

**What is left.** A hub that really cannot know what was delivered keeps the surplus as a `gain`, with a warning.

**Tests.** `TestEachOfTwoPayersGetsBackWhatThePayeeDidNotTake`, `TestARefundOutlastsItsPayersChannel` and `TestALoneHubThatRestartsStillRefunds`. `TestARestoredHubRefundsNoPartThatItsLostStateHasPaid` guards the other side: with no `Unsure`, the hub there gives away 95,000 sat.
`TestOpenBugARestoredHubKeepsAPartThatComesBackByAClose` is expected to fail. There the hub keeps 190,000 sat, which its export has in the `close` row and not as a `gain`.
