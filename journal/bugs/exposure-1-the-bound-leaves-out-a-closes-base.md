# exposure-1: the bound of 200,000 sat leaves out the commitment's own weight, and its child's

**Found** as a lead by the model that tested the fixes of exposure, and at first only written into the manual.

**How it showed.** A payer had a large payment taken, and filled both directions with all the outputs that the hub allowed. The hub's child then paid 220,664 sat at 50 sat/vB, 249,193 at 120 and 288,971 at 220.

**Cause.** The room was 200,000 sat of outputs alone, beside 470 vB that every such close has. And the 8 outputs that a peer may always add were not counted where its allowance was lower.

**Fix** (`closeRoom` in `channel/allowance.go`). One number of outputs, which the rest of the close leaves room for, now sets the allowance, the payments that are taken, the early close, and what a peer must keep for a commitment that it could park.

**Test.** `TestTheWholePriceOfACloseKeepsToItsBound` measures the child that is mined. `TestAChannelHasRoomForALargePaymentHoweverDearACloseIs` guards the floor.

**The floor.** From 233 sat/vB a close with the peer's 8 outputs and one of ours costs over 200,000 sat, and that price is the bound. Keeping to the sum there would mean no payment over it, just when the chain is no choice.

**Cost.** Fewer payments in flight in a spike: 83 outputs at 50 sat/vB where there were 94, and 12 at 200 where there were 22. A peer with the fixed allowance of 30 is kept to 200,000 sat from 115 sat/vB, where it was 150.

**Wrong first.** A commitment that pays the market had room for 966 outputs. The count doubles those of a peer with no allowance, so a full channel refused everything (`TestAFullChannelCanBeSpliced`).
