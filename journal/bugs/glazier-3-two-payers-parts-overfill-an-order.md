# glazier-3: two payers both fail if their parts add up to more than the invoice and the spare room

It is what was left of [weaver-1](weaver-1-two-payers-of-a-first-invoice-both-fail.md), and 0.4.0 has it too. No money is lost.

**Found by** the model that attacked that fix. Two payers each sent a half and two quarters of a first invoice of 2,000,000 sat. The hub joined 1,500,000 sat of one to 1,000,000 sat of the other, and refused them all. The other parts waited for 90 s, and failed as `peer_offline` although the payee was online.

**Cause.** A hub cannot see whose parts it joins, so it takes the mixture for one overpayment. That buys no larger channel ([known-22](known-22-stranger-ties-up-coins.md)), and `openFor` refuses it before the payee, who could tell the payers apart, has seen it.

**What was tried.** The hub refused only the part that overfilled the order, and kept the others. That cured the found case, by splice and by new channel. But that part can be the first payer's, and both payers still failed in three of the five splits that were run.
In one, the first payer had 300,000 and 1,850,000 sat in its two channels, and the second 1,300,000 and 800,000 sat. The parts that were left made the hub open a channel that nobody paid for, where it now opens none. So the cure costs the hub mining fees while the bug costs nothing, and it was dropped.

**Fix** (`liquidity/mixedparts.go`). The hub refuses nothing of such a mixture. It looks among the parts for some that fit, and puts them first in the order, which makes them its payment. If there are none, it waits for more.
The choice always begins with the oldest part, whose payer the payee keeps. So the payee fails only the other payer's parts, and the first payer's own are found in the end. An overfilled payment has no offer of a splice that reordering could spoil, and no stored form changes.
Parts whose others never come are no longer refused as `peer_offline` while the payee is connected.

**What the test then found.** In 5 of its 64 cases the first payer succeeded, but the new channel was still owed a part of its fee. The mixture had fitted the spare room, and held all of one payer's parts and one more, whose share of the fee the payee refused.
Over an unpaid channel the hub now prefers parts that add up to the invoice exactly.

**Test.** `TestTheFirstOfTwoPayersPaysThoughTheirPartsOverfillAnOrder` runs 16 pairs of splits in both orders, by splice and by new channel.

**Cost.** One payer that overpays in parts by more than the spare room waits 90 s for its refusal. If some of an overpayer's parts are chosen without the rest, its payment fails, and a channel may have been opened for nothing.
The search stops after 4,096 choices, which covers 13 parts. A mixture that would hold up another complete payment is refused as before.
