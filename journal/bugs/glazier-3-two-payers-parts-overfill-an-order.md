# glazier-3: two payers both fail if their parts add up to more than the invoice and the spare room

**Open.** It is what is left of [weaver-1](weaver-1-two-payers-of-a-first-invoice-both-fail.md), and 0.4.0 has it too. No money is lost.

**Found by** the model that attacked that fix. Two payers each sent a half and two quarters of a first invoice of 2,000,000 sat. The hub joined 1,500,000 sat of one to 1,000,000 sat of the other, and refused them all. The other parts waited for 90 s, and failed as `peer_offline` although the payee was online.

**Cause.** A hub cannot see whose parts it joins, so it takes the mixture for one overpayment. That buys no larger channel ([known-22](known-22-stranger-ties-up-coins.md)), and `openFor` refuses it before the payee, who could tell the payers apart, has seen it.

**What was tried.** The hub refused only the part that overfilled the order, and kept the others. That cured the found case, by splice and by new channel. But that part can be the first payer's, and both payers still failed in three of the five splits that were run.
In one, the first payer had 300,000 and 1,850,000 sat in its two channels, and the second 1,300,000 and 800,000 sat. The parts that were left made the hub open a channel that nobody paid for, where it now opens none. So the cure costs the hub mining fees while the bug costs nothing, and it was dropped.

**Not reached.** The hub could keep the overfilling part waiting, deliver a smaller mixture, and pass the part on later. That changes which parts make up a payment, on which the offer of a splice relies.

**Test.** `TestOpenBugTwoPayersWhosePartsOverfillAnOrderBothFail` is expected to fail.
