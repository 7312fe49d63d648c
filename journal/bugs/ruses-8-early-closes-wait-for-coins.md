# ruses-8: many early closes wait for coins until the rise has passed them

Rank 2. **Found by** the model that tested dishonest peers and moving fees. One rise closed 40 channels, and 8 of the closes were never mined, with 800,000 sat each.

**Cause.** The wallet cuts pieces, and lends its last coins, only to a close within 36 blocks of its deadline. An early close is far from that.

**Fix** (`onchain/coins.go`). A close that races the market, as in [ruses-7](ruses-7-an-early-close-is-over-its-own-limit.md), asks for its coin as one near its deadline does. It still gives the coin back after 24 blocks in vain, so a pinned one holds none for long.

**What failed.** With ruses-7's limit at 400,000 sat, the test passed and the finder's script still left 7 of 40: their coins ripened after the rise had passed that limit. At 800,000 all 40 are mined.

**Cost.** A cut of the wallet's coins, which takes 3 blocks and its fee.

**Test.** `TestEarlyClosesThatOutnumberTheCoinsAreAllPaidFor`, which fails without it.
