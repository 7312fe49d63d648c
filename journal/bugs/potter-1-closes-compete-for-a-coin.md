# potter-1: a phone's closes compete for a coin, and the wrong one keeps it

This also covers potter-2 to potter-6. The model that attacked [the fix of sawyer-1](sawyer-1-a-coin-that-is-out-never-reaches-a-claim.md) found them.
Each takes a phone with two or more closes, and fees that rise to 100 sat/vB. In each the hub took a settled payment of 150,000 to 2,000,000 sat, though the wallet had a coin that covered the claim.

| Bug | Also needs | Cause | State |
| --- | --- | --- | --- |
| potter-1 | A server that is off or low | A child that was stuck at its own budget kept the coin | Fixed: it yields. sawyer-1's second property test found it at the same time |
| potter-2 | A server that is off | A small claim yielded only if no other close held any coin, however small | Fixed: it asks whether the largest claim has enough |
| potter-3 | A server that is off | A batch of small claims bids its whole budget and stays unmined. The larger claim asks for the market's fee, which would not replace it | Open |
| potter-4 | A coin in a narrow band of sizes | A child has yielded, but had paid over 10/11 of what the claim asks for, so the wallet does not lend its coin | Open |
| potter-5 | Plain HTLCs and a high estimate | A claim in its last run yielded to a larger one that could wait. The fix of sawyer-4 caused this | Fixed: it yields only to one that is as late |
| potter-6 | Plain HTLCs | The first claim to ask gets the coin, whatever the deadlines | Open |

**Tests.** They are in `internal/onchain/node_rivals_test.go`. On the real system a race decides who gets the coin, and in the tests the order of the channels does.

1. `TestAChildThatIsStuckAtItsBudgetGivesItsCoinToAClaim`
2. `TestALargeClaimWithASmallCoinGetsAnother`, and for the opposite failure `TestAHighLiarCannotStarveTheSmallerOfTwoLargeClaims`
3. `TestOpenBugABatchOfSmallClaimsKeepsTheCoinFromALargerOne`
4. `TestOpenBugAClaimDoesNotOutbidAChildThatPaidAsMuch`
5. `TestAClaimInItsLastRunYieldsToNoneThatCanWait`
6. `TestOpenBugAClaimThatCanWaitKeepsTheCoinFromOneInItsLastRun`

**Cost.** A high estimate can now cost a smaller claim its coin for a run, though the larger had enough. In its own last run it keeps the older, stricter rule.
No tester has attacked these fixes. potter-5's script still fails when the later payment wins the race, which is potter-6.

## The rule that would end the kind

ferry, cooper, sawyer and potter all found one fault. Each close decides alone, from sums over the others, whether to give up a coin. The wallet then decides by other numbers who gets it, and the new holder does not know what it must outbid.

**Once in each run, one planner should assign all of a phone's coins afresh, whoever holds them.** It would see every claim's amount, last safe block and weight, and the dearest fee signed with each coin.
It would serve claims before children, and the earliest deadline first if the coins can pay for all, or else the largest first. A coin would come with the fee to beat as the floor of the next bid, and nothing could sign a fee with it that a claim ahead could not replace.
That replaces `yields`, `yieldsToLarger`, `Sharers` and the phone's cases in `outbiddable`. Since HTLC signatures allow it, the planner could also put several channels' claims into one transaction, so that one coin serves them all in one run.

It was not built, for lack of time. The open bugs here are therefore not given up, and a fix is possible for each.
