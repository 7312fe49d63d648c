# quarry-2: a closing channel's total drops its fraction of a satoshi

**Found by** the model that tested the core, at eb38bdd9.

**How it showed.** For the whole delay of a wallet's own force-close, its total was 768 msat below its history and its export.

**Cause.** The total dropped the fraction when the closing transaction was known, and the books drop it when the close ends.

**Fix.** A closing channel counts the fraction until it is closed. That deletes the special case for a close with no transaction yet.

**Test.** `TestAClosingChannelCountsItsFractionOfASatoshiUntilItIsClosed` failed without the fix. The tester's script holds, and so does its control.

**Cost.** None.
