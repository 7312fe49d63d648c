# tanner-3: a restored hub pays a retried withdrawal twice if the first is in an unread block

**Found by** the model that attacked this release's guards against repeats after a restore. 4,000,000 sat went out twice under one key. This also ends tanner-1 and tanner-2, which are holes in the same guards.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| tanner-3 | [cashier-3](cashier-3-a-retry-during-a-block.md) was mended for openings only | A restored node's withdrawal is `unavailable` while a known block is unread | `TestARestoredHubRepeatsNoWithdrawalOfABlockThatItHasNotRead` |
| tanner-1: a retried `open all --push` was `insufficient_funds` | It was sized before the check, and the first call had emptied the wallet | The check comes first | `TestARestoredHubKnowsAnOpeningThatEmptiedItsWallet` |
| tanner-2: a retried `withdraw all` was paid again under a lower `anchor_reserve_sat` | The reserve's coins were told from change by the present setting | Such a withdrawal marks its inputs' sequences | `TestAWithdrawalOfEverythingIsKnownUnderAnyReserve` |

**Cost.** On a restored node, a withdrawal can need a retry when a block comes. The mark shows on the chain. A withdrawal that 0.4.0 made has none, and is judged by the setting.

**No fix is possible** for a retry while the lost withdrawal is in neither a block nor the server's mempool. The node then sees just what it would if there had been none.
