# money-3: a payer bloats its commitment after the forward, and takes the payment back

**Found** by the model that tried to break the fixes of what a peer can cost. In a steady market of 50 sat/vB a payer had 800,000 sat forwarded, and then added 480 HTLCs of 354 sat to a commitment at 1 sat/vB.
The payee was paid, and the payer took the same 800,000 back. There was an alarm. 5e3de31 has it too.

**Cause.** An opener's rate of 1 sat/vB is taken in any market, and a payment is judged only by the outputs that there are when it is passed on. The commitment then lacks more than the HTLC, so no child is made.
It is the worse form of [core-4](core-4-peer-makes-the-close-too-dear.md), whose "the peer gains nothing" holds only while the HTLC can pay for the close.

**Open.** It was found too late for a fix, and none was tried. The tester's lead: an opener pays for its own outputs, so refuse its signature if it takes what the commitment lacks past half of the forwards at stake.
New channels could also accept fewer HTLCs.

**Test.** `TestOpenBugAPayerBloatsItsCommitmentAndTakesItsPaymentBack` is expected to fail. It shows the payment unclaimed at its expiry, and passes without the small HTLCs.
