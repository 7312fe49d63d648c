# guile-7: a peer answers no cut of its allowance, and bloats the commitment after a rise

**Found by** the model that played dishonest peers. A payer left 800,000 sat unsigned at 5 sat/vB. At 50 it ignored the cut, added 480 outputs, and took the payment back.

**Cause.** An allowance fell only when its cut was answered, and nothing bounded the time for that. So the cheat could wait weeks for any rise, with a small commitment that gave no cause to close.
Outputs added beforehand did the same if the cheat also held the other end of the forward, since only settled payments closed a channel early.

**Fix** (`channel/rise.go`). With over 200,000 sat in flight, an allowance that is over twice what is due lapses after 2 blocks. And a node that forwards closes once the outputs have lacked over 200,000 sat for 6 blocks, whatever is settled.

**Tests.** `TestAnAllowanceThatTheMarketHasOutgrownLapses`, `TestHeldPaymentsDoNotKeepABloatedChannelOpenThroughARise`. The tester's script passes if four more blocks are mined after the rise.

**Cost.** An honest peer that signed a large burst, lost its connection, and repeats it blocks after a rise is refused while that much is in flight. A channel that holds about a hundred payments for an hour, far under the market, is closed.
The heights were not stored at first, which was [exposure-2](exposure-2-a-restart-puts-off-an-early-close.md).

## Given up

The script as it stands, in which fees rise tenfold in one block and the outputs follow at once. An honest burst that crosses the cut is the same messages at the same time. Holding back our revocation until the answer only has the cheat answer afterwards.
And it could have added them before the jump, which is what remains of [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md), and has its test. An allowance that is safe against any jump would cap a busy merchant at a few payments.

A payment that the price of the close passes during the 6 blocks is lost too: `TestOpenBugARiseOutrunsAHeldPaymentBeforeItsEarlyClose`. Payments are taken up to the very price at which the wait begins, so one just over 200,000 sat has no margin
however short the wait. A margin would have to come out of every honest channel's outputs in a spike, and was not built.
