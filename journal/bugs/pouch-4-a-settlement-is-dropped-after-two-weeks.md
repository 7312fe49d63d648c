# pouch-4: after 2,016 blocks a hub stops sending its signed settlement

Rank 3. **Found by** the model that tested the chain and the wallet.

**How it showed.** A settlement waited out a dear market of 2,020 blocks, and left the mempool. When fees fell it was never sent again, and its members' splices stayed `pending`.

**Cause.** The wallet forgot any transaction with a stranger's input after two weeks, in case that input had been spent before it was published. Every settlement has such an input, and so has a splice that the peer adds a coin to.

**Fix** (`wallet/abandon.go`). From then on the wallet asks the chain about those inputs at each block, and forgets the transaction only if one is gone.

**After an upgrade** (`settlement/resend.go`). A settlement that 5e3de31 has dropped has no signed copy on the hub, which erases the members' signatures at the release. So at a block the hub checks that its wallet has
the newest transaction. If not, it takes the mempool's copy, or has the members sign again, every 12 blocks until they do. With nothing in the mempool the new one need not outbid the old, whose child may have used up the budget.

**A test that failed now and then.** While this part was open, its test on the released program sometimes saw the settlement mined. The test's server refused the broadcast in a form that the program took for an outage,
so it kept trying, and could get through between the mempool's opening and its own stop. The test now stops it first, and checks that the mempool is empty.

**Cost.** One look-up a block for each transaction that is that old.

**Tests.** `TestATransactionThatCanStillBeMinedIsNeverGivenUp` fails without the fix. `TestPublishAfterTheFact`, unchanged, shows that a hopeless one still goes. `TestASettlementThatTheWalletDroppedIsSignedAgain`,
`TestASettlementThatTheWalletDroppedIsTakenFromTheMempool` and `TestASettlementThatTheLastReleaseDroppedIsSentAgain` fail without the second part. The finder's script and its control pass.
