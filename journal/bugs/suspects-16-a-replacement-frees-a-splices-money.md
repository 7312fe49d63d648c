# suspects-16: a replacement freed the money of the hub's splice-in

**Found by** the model that followed up the other testers' leads. A withdrawal took it three blocks after a replacement had left the channel out.

**Cause.** The earmark was lifted for as long as the request read `pending`, which lasts until its dead candidate is let go.

**Fix.** It is lifted only while a signed candidate with the request has no conflict in a block (`request.followDraw`). So it is back two blocks before the replacement's change can be spent.

**Test.** `TestAHubsSpliceInKeepsItsMoneyWhenAReplacementLeavesItOut`.
