# potter-1: a phone's closes compete for a coin, and the wrong one keeps it

This also covers potter-2 to potter-8. The model that attacked [the fix of sawyer-1](sawyer-1-a-coin-that-is-out-never-reaches-a-claim.md) found the first six. The last two showed in tests of [the planner](../planning-coins.md), which is the fix.
Each takes a phone with two or more closes, and fees that rise to 100 sat/vB. In each the hub took a settled payment of 150,000 to 2,000,000 sat, though the wallet had a coin that covered the claim.

| Bug | Also needs | Cause |
| --- | --- | --- |
| potter-1 | A server that is off or low | A child that was stuck at its own budget kept the coin |
| potter-2 | A server that is off | A small claim yielded only if no other close held any coin, however small |
| potter-3 | A server that is off | A batch of small claims bids its whole budget and stays unmined. The larger claim asks for the market's fee, which would not replace it |
| potter-4 | A coin in a narrow band of sizes | A child has yielded, but had paid over 10/11 of what the claim asks for, so the wallet does not lend its coin |
| potter-5 | Plain HTLCs and a high estimate | A claim in its last run yielded to a larger one that could wait. The fix of sawyer-4 caused this |
| potter-6 | Plain HTLCs | The first claim to ask gets the coin, whatever the deadlines |
| potter-7 | A coin that pays for one claim | A small claim spent it at once. The hub then had a larger payment's commitment mined |
| potter-8 | Plain HTLCs | A stuck child kept the coin, since another child cannot replace it and a phone's wallet recalled nothing |

**Wrong first.** potter-1, potter-2 and potter-5 were each patched with one more condition on when a close yields. The planner has replaced those.

**Tests.** They are in `internal/onchain/node_rivals_test.go`.

1. `TestAChildThatIsStuckAtItsBudgetGivesItsCoinToAClaim`
2. `TestALargeClaimWithASmallCoinGetsAnother`, and for the opposite failure `TestAHighLiarCannotStarveTheSmallerOfTwoLargeClaims`
3. `TestABatchOfSmallClaimsLeavesTheCoinToALargerOne`
4. `TestAClaimOutbidsAChildThatPaidAsMuch`, and for a coin that is back in the wallet `TestAClaimOutbidsABatchThatWasGivenUp`
5. `TestAClaimInItsLastRunYieldsToNoneThatCanWait`
6. `TestAClaimThatCanWaitGivesTheCoinToOneInItsLastRun`
7. `TestASmallClaimWaitsWhileALargerOnesCommitmentMayYetBeMined`
8. `TestAChildGetsTheCoinOfAnotherThatIsStuck`

potter-3, potter-4 and potter-6 were also played on real processes, the last with two claim windows that end 60 blocks apart. Each lost its payment in one order of the channels before the planner, and in neither with it.

## What is left: potter-9

Coins that barely cover the claims can still save less than the best allotment would. The planner chooses coins, but each close still prices its own bid, and the plan only approximates that.
Beside a server that lies, a bid under the market uses up a run, and one over it uses up money. The phone also cannot know when a hub will begin a window.
`TestOpenBugScarceCoinsSaveLessThanTheyCould` shows one case. A planner that also set the fees might narrow this, and was not tried.
