# known-13: the wallet may hold coins for 2,016 blocks after a stranger's input was spent

**Known** from the journal, and never reproduced. The model that tested splices found no case by reading.

**Not reproduced, and nothing changed.** It needs a transaction that reaches the wallet after the block that spent another's input. Read again, each kind has another end. A standard splice spends the channel's funding, so a replacement or a
close conflicts with it where the wallet can see, and until then the channel holds the same coins anyway. A settlement's next round or its refund spends the hub's first coin. No test was written.
