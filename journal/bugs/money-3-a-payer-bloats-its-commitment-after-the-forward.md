# money-3: a payer bloats its commitment after the forward, and takes the payment back

**Found** by the model that tried to break the fixes of what a peer can cost. In a steady market of 50 sat/vB a payer had 800,000 sat forwarded, and then added 480 HTLCs of 354 sat to a commitment at 1 sat/vB.
The payee was paid, and the payer took the same 800,000 back. There was an alarm. 5e3de31 has it too.

**Cause.** An opener's rate of 1 sat/vB is taken in any market, and a payment is judged only by the outputs that there are when it is passed on. The commitment then lacks more than the HTLC, so no child is made.
It is the worse form of [core-4](core-4-peer-makes-the-close-too-dear.md), whose "the peer gains nothing" holds only while the HTLC can pay for the close.

**Fix** (`channel/allowance.go`). Failing such an HTLC is too late, since its output is in the commitment by then. So the peer has an allowance of outputs, which follows the market, and an HTLC past it is refused
while we still hold the small commitment. A spliced peer is told its allowance, and we sign nothing until it has answered a cut, so an honest one is never refused. Either the outputs lack at most 200,000 sat, or the payments come to no more.
The same trick with a revoked commitment is [guile-2](guile-2-a-bloated-revoked-commitment.md).

A market that rises afterwards makes the same outputs lack more. If settled payments then stay unsigned for 6 blocks, the channel closes at once, and not at their deadline (`channel/slipping.go`).

**Tests.** `TestAPayerCannotBloatTheCommitmentAndTakeItsPaymentBack`, against a peer that ignores its allowance; `TestNoLargePaymentIsSignedOverOutputsThatCrossACut`, `TestAPeerCannotMakeItsOutputsCheapByClaimingAReserve`,
`TestABloatedChannelIsClosedBeforeARisingMarketPricesThatOut`, `TestHonestEndsKeepToTheirAllowances`.

**Cost.** Two new messages, and a round trip before the next signature after a rise in fees. Fewer payments in flight in a dear market.

## Given up

A market that jumps between two blocks, after the outputs are in, and stays up until the expiry. The outputs were within every limit when they were signed, a signature cannot be taken back, and the close then costs more than it saves.
Only a limit that is safe at any rate would stop it, and at 500 sat/vB that is 9 outputs. `TestOpenBugAJumpInFeesPricesOutTheCloseOfABloatedCommitment`.

A second model tried to refute this. It found two holes beside it, both mended: [the bound](exposure-1-the-bound-leaves-out-a-closes-base.md) and [the early close](exposure-2-a-restart-puts-off-an-early-close.md).
For the jump it weighed, by reading, a child that bids the whole payment and waits for a dip. The Closer prices the child anew at each block, so it already takes a dip that lasts one. The peer's commitment has the same outputs.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
