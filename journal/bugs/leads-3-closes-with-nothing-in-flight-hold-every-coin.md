# leads-3: force-closes with nothing in flight hold every coin in a dear market

**Found** by the model that tried the other testers' leads. At 30 sat/vB, 30 closes of 18,000 sat each held all 24 coins, and the hub lost 300,031 sat on another channel.

**Cause.** An anchor's child took a coin though half of the balance did not buy the market's rate, and kept it until the close was final. The wallet served closes in the order of their letters.

**Fix.** The child goes through `turn.borrows`, as in [closes-1](closes-1-small-timeouts-hold-every-coin.md). A need says whether a deadline is within 36 blocks, and
`Wallet.Lend` keeps half of the reserve for those that have one. An HTLC that is not worth claiming does not make a close pressing.

**Tests.** `TestAChildThatCannotPayTheMarketTakesNoCoin`, `TestClosesThatCanWaitLeaveCoinsForOneThatCannot`.

**Cost.** A hub that has only its reserve pays for 4 closes without a deadline at a time, where it paid for 8.

**Not built.** Taking a coin away from a close that has it. That needs a letter each way, and the two claims would evict each other. Keeping coins back and [cutting more](known-24-many-closes-at-once.md) needs neither.
