# coda-4: a wallet got sixteen channels for one fee

Found by the model that tested the fixes to arriving payments. It came with a fix to [arrival-3](arrival-3-a-purchase-behind-another-brings-no-room.md), and was in no release.

**How it showed.** Sixteen payments of 10,000 sat waited behind a wallet's own splice, and only the first paid a fee. The wallet force-closed, or left its splice unmined, and the hub opened sixteen channels of 3,913,000 sat in all.
At 20 sat/vB sixteen such wallets cost the hub 167,508 sat, and its limit of 100,000 sat on losses stopped nothing.

**Cause.** The fee was waived because the push would share a splice. If that splice never comes, each debt is paid by a channel of its own, with spare room.

**Fix.** The waiver is undone, since the old bug was the lesser. Its code is [a patch](../free-riders.patch), and [the design](../resize-on-arrival.md#the-fees-of-a-burst) compares the two.

**Test.** `TestAForceCloseGetsABurstNoChannelThatIsNotPaidFor` and `TestEachPaymentOfABurstPaysItsFee`.

**Cost.** Each payment of a burst pays its own fee, as in 0.6.0. The wallet still gets a channel for each ([arrival-7](arrival-7-a-close-leaves-arriving-money-in-new-channels.md)), and those channels still count toward no limit on losses.
