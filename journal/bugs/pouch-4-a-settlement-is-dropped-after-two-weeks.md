# pouch-4: after 2,016 blocks a hub stops sending its signed settlement

Rank 3. **Found by** the model that tested the chain and the wallet.

**How it showed.** A settlement waited out a dear market of 2,020 blocks, and left the mempool. When fees fell it was never sent again, and its members' splices stayed `pending`.

**Cause.** The wallet forgot any transaction with a stranger's input after two weeks, in case that input had been spent before it was published. Every settlement has such an input, and so has a splice that the peer adds a coin to.

**Fix** (`wallet/hopeless.go`). From then on the wallet asks the chain about those inputs at each block, and forgets the transaction only if one is gone.

**What remains.** A settlement that 5e3de31 has dropped cannot be sent again, since the hub erases the members' signatures at the release. It takes a replacement.
`TestOpenBugASettlementThatTheLastReleaseDroppedIsNotSentAgain` plays that on the released program. With this one in its place, the settlement is mined.

**Cost.** One look-up a block for each transaction that is that old.

**Tests.** `TestATransactionThatCanStillBeMinedIsNeverGivenUp` fails without the fix. `TestPublishAfterTheFact`, unchanged, shows that a hopeless one still goes. The finder's script and its control pass.
