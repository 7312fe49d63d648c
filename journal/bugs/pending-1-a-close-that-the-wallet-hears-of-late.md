# pending-1: a close that the wallet hears of late stays pending for ever

Rank 3. **Found by** the outside check, on seed 68418403.

**How it showed.** The run never finished: the hub's wallet had 876,888 sat pending, 288 blocks after the channel had closed and paid it 876,043. Its log had a refused broadcast for each block. No money was lost.

**Cause.** A close was signed, and signed again at a higher fee on the next connection. The control group had no leader just then, so the shard's letters reached the wallet after the block with the second close.
For blocks that it has read the wallet knew only the spends of its own coins, and a funding is none. So the first close looked alive. The channel names a loser to the wallet, but only its last close, and that had won.
5e3de31 has the same fault, and drops such a close after 2,016 blocks. The fix of [pouch-4](pouch-4-a-settlement-is-dropped-after-two-weeks.md) had taken that end away.

**Fix** (`wallet/belated.go`), in three parts.

- Rivals pay the same address. So the wallet looks at what the transactions that paid that address have spent, when it is given a channel's transaction, and at each start. That mends an upgraded node too.
- A commitment pays no address. When the channel names its last close as beaten, the wallet now forgets the earlier ones with it, except the winner.
- After 2,016 blocks the wallet looks up a funding as it does a stranger's input. That ends what is left: a winner that pays us nothing, and an old loser whose rival's coin is long spent. An output of another published transaction is not looked up.

**Wrong guess.** That one of the wallet's recent fixes had made it.

**Not taken.** Asking the chain at once whether the funding is unspent. One that is not yet mined looks the same as one that is spent.

**Cost.** One walk of the wallet's coins for each splice or close.

**Tests.** `TestAClosesRivalsAreNotCountedIfTheWalletHearsOfThemLate`, `TestAStartFindsTheBeatenCloseThatAnEarlierReleaseKept`, `TestACloseIsGivenUpOnlyIfItsFundingIsGone`. All fail without the fix.
