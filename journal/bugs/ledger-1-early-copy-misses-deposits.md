# ledger-1: a copy from before the wallet's first address looks only 20 addresses ahead

**Found by** the model that checked the books. It came with the fix of [wallet-16](wallet-16-smaller-ones.md), and was never released.

**How it showed.** A new node was backed up, gave out over 20 addresses, and was paid at a late one. The restored copy had 0 of 5,000,000 sat, and no doubt.

**Cause.** The wallet looked far ahead only if it had a record of its own, which it first writes with an address.

**Fix.** It does so whenever the control group has any record. Writing one at the wallet's first start was tried first, and misses a copy that an earlier release made.

**Test.** `TestACopyFromBeforeTheFirstAddressFindsEveryDeposit`. **Cost.** None.
