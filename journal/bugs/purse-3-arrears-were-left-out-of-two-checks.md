# purse-3, purse-4: what a spend pays for its ancestors was left out of two checks

**Found by** the model that attacked the fixes of resize-1 and manual-4.

**How it showed.** A withdrawal paid 128,000 sat for its slow parent out of the anchor reserve (purse-3). Behind a slow opening, a small withdrawal was refused for its fee limit, although 8,000,000 sat were confirmed and free (purse-4). The default limit had made that refusal common.

**Cause.** `Build` checked what was spare before it chose coins, and `gather` chose coins without knowing the limit.

**Fix.** `gather` returns the arrears of its choice, and `Build` checks again with them. `gather` goes on to the coins that are kept for settlements if a choice's arrears would break the limit.

**Tests.** `TestWhatAWithdrawalPaysForItsAncestorsLeavesTheReserve` and `TestConfirmedCoinsPayWhereAnAncestorWouldPassTheFeeLimit`.

**Cost.** In that case a settlement has one confirmed coin fewer until the next block.
