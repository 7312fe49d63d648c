# wallet-1: each branch of a stuck transaction's change pays for it again

**Found** by the model that tested the wallet. After a large opening and a rise in fees, ten withdrawals paid 4,357,484 sat where 541,505 sufficed. Repeated and automatic bumps did the same.

**Cause.** Arrears were worked out from a spend's own ancestors, so a sibling's payment was never seen. Each branch also had the parent's whole budget.

**Fix.** `wallet/ancestorfees.go` plays the miner: it takes the packages that pay the rate, best first, and only what is left owes anything. If a relative has paid part of
what a new transaction owes, the new one also spends that relative's change, so that the two payments add up. If the relative has no free change, an ordinary spend
still leaves its part unpaid, and is bumped later if need be. An opening that is out for signatures counts as a relative. Coins with no arrears are preferred.
One child pays for all that is overdue in a family, within one budget.

**Not taken.** "It lacks nothing if any package pays the rate" fails after a rise of 1 sat/vB, since siblings do not add up. A stored paying line would have to follow reorgs and
replacements; the surplus of each package says the same with no state.

**Cost.** If the relative that paid has no change at all, a bump has to pay its part again, within the budget: no transaction could do better.
An input more for a spend on another branch, and a bump may merge pieces of the pool. `BumpTransaction` waits for the chain server's answer.

**Tests.** `TestAFamilyPaysForItsWeightOnce` draws withdrawals, bumps and rises, and checks the rule that fees never pass the weight times the highest rate, plus a tenth. See also the rest of `wallet/ancestorfees_test.go`.
