# resize-7: a coin that was signed into a withheld settlement never came back

**Found by** the model that tested resizing. The hub died, and a splice-in of 50,000 sat held a coin of 5,000,000 for 1,000 blocks.

**Cause.** Only a standard splice recalled its coins.

**Fix.** A member does so too, after 144 blocks in which none of its candidates was mined. The request stays until one of the two is final, so it is carried out at most once.

**Cost.** If a settlement has been out of the mempools for that long, the return can beat it, and the hub must replace it. See also [tally-1](tally-1-a-member-recalls-from-a-slow-settlement.md).

**Test.** `TestAMemberGetsItsCoinBackFromASettlementThatIsWithheld`.
