# core-4: the peer chooses what a close weighs and pays, so that half of an HTLC cannot buy it

**Found** by the model that tested the core: 480 tiny HTLCs at 1 sat/vB, or a large cheap splice. The hub lost the HTLC, and its child's fee too. This is the Closer's half; the channel also refuses payments while a close would be that dear.

**Fix.** A child that cannot reach the market is not made, and the channel has an alarm. In an HTLC's last 12 blocks the child may pay the market's rate with all that the close would save, so the peer gains nothing. Raises above the market keep to half.

**Tests.** `TestACommitmentThatThePeerHasBloatedIsPaidForInTheLastBlocks`, `TestACloseThatCostsMoreThanItsStakeSaysSo`. The first found that a commitment of over 252 outputs was weighed 8 wu short, which kept its package just under the market.

**Left.** A peer that adds the small HTLCs after its payment can still make the hub pay miners most of that payment. If the close lacks more than the payment, the peer takes it back: see [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md).
