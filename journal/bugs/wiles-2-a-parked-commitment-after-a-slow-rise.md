# wiles-2: a revoked, bloated commitment still robs the hub if fees rise after the payment

**Found by** the model that tested the fixes of exposure. A stranger revoked a commitment of 480 outputs at 2 sat/vB, had 800,000 sat forwarded, and waited while the market climbed to 80. It then parked that commitment, and took the payment back.

**Cause.** The rule of [guile-2](guile-2-a-bloated-revoked-commitment.md) was asked only when a payment was taken. The early close looked at the present commitment alone.

**Fix** (`channel/rise.go`). One test of whether a close is becoming too dear covers both, and runs at each block.

**Test.** `TestARevokedCommitmentDoesNotOutlastASlowRise`, with the commitment parked and not. The finder's script passes, with its control. A jump that leaves no block to act in is the open part of [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md).

**Cost.** An honest peer is closed on if it once had hundreds of outputs, has spent most of its balance, and keeps over 200,000 sat in flight through 6 blocks of a spike.
