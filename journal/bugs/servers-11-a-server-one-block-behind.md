# servers-11: payments hung if the independent server was a block behind at a start

Found by the model that tested chain servers.

**Cause.** After a start a channel revokes nothing until the mempool has been seen. That look wanted a server at the very tip, while the node could see with one that was 2 blocks behind.

**Fix.** Any server that lets the node see answers for the mempool. A look-up of unspent outputs still needs the tip.

**Test.** `TestAServerThatIsABlockBehindAnswersForTheMempool`.
