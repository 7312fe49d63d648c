# census-4: while a shard is behind the wallet, the export invents deposits and still reconciles

Rank 3. **Found by** the model that tested the clients' record, once in a random run and then with two scripts.

**How it showed.** The shards' chain servers were one block behind the wallet's. That block had three cooperative closes that the hub had since forced. The export booked them as deposits, counted 2,997,465 sat twice, and showed no difference.
An anchor's child on the peer's commitment was `unknown` in the same way.

**Cause.** The export assumed that a channel knows of a transaction before any block has it. But only the block says which close was mined.

**Fix** (`books/export.go`, `node/books.go`). The export makes no row while the wallet has a transaction that pays a closing channel's address, from a block that its shard has not read. It tries again for a minute, and is then `unavailable`.

**Rejected.** Leaving those transactions out. They would later appear in a period that was over, which is [census-1](census-1-an-open-row-leaves-its-period.md).

**Cost.** An export waits for a shard whose chain server lags.

**Test.** `TestNoRowIsMadeOfATransactionThatAShardHasYetToRead`, which fails without it. The finder's scripts end the lag only after the export has answered, which it now waits for.
With the lag ended after 3 s instead, both pass, and both still fail on the unfixed program.
