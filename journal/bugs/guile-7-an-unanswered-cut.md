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

`TestOpenBugOutputsThatFollowAJumpAtOncePriceOutAClose` has this scene.

**A margin at admission was built,** in two forms, and run on the real programs. Each gives the allowance that would be due in a dearer market, so honest ends still never refuse each other.

| The allowance is priced at | The finder's script: 5 to 50 sat/vB, 480 outputs, 800,000 sat | 5 to 78 sat/vB, 70 outputs, 220,000 sat | Of 200 honest held payments, taken at 5 and at 20 sat/vB |
| --- | --- | --- | --- |
| The market, as shipped | robbed | not run | 200, 200 |
| The market, or 25 sat/vB if that is more | kept | robbed | 130, 200 |
| Five times the market | kept | robbed | 130, 28 |

So a margin moves the jump that the cheat needs, and ends nothing: it keeps to the allowance, and chooses a payment just over 200,000 sat. The first form does nothing from 25 sat/vB up.
Every honest channel pays, on every calm day, with payments that 5e3de31 carried. To hold even that bound, the margin would also have to apply to our own outputs, which a cheat fills with forwards to itself, and to the bond for a parked commitment, which freezes balances.
It does nothing for a splice ([money-4](money-4-cheap-splice-on-a-large-channel.md)), or for a close that costs most of a small payment ([core-4](core-4-peer-makes-the-close-too-dear.md)). Both forms were undone.

A limit on the outputs added in one round trip was weighed, and not built. It would stop this script, but the cheat can add the same outputs before the jump for nothing.

## The wait before an early close

A payment just over 200,000 sat was lost to a slow rise, which passed it during the 6 blocks. The wait now ends after 1 block once the close takes two thirds of what it saves, and can still be paid for.
`TestARiseDoesNotOutrunAPaymentBeforeItsEarlyClose`. With 2 blocks the close went out, and the next step of the market passed it. It costs an honest channel in that state 5 blocks in which its payments might have ended.
A cheat that keeps a second payment in flight, and ends it at the right block, still has all 6.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
