# ruses-1: an opener makes the jump in fees itself, by `update_fee`

**Found by** the model that played a dishonest peer against the fixes of exposure. A payer kept the hub's commitment of 480 outputs at 80 sat/vB while the market climbed to 60. It then set 1 sat/vB, and took back 800,000 sat.

**Cause.** The early close went by the rate that our commitment had, and an opener could lower that at any time. Only our own `update_fee` was checked.

**Fix** (`channel/fee.go`). A lower rate is refused if the close would then pass its limit while much is at stake, which leaves us the dear commitment. The early close also goes by the cheapest unrevoked commitment now, since the peer can publish its own.

**Test.** `TestAnOpenerCannotMakeABloatedCommitmentCheapAfterARise`.

**Not taken.** Judging the early close by the least rate that the opener could set, as admission does. That would close honest channels whose commitments follow the market.

**Cost.** An honest opener is refused if it lowers its rate while we see the market rise, with many outputs and over 200,000 sat in flight. The channel is then offline until our estimate falls, or closes at a deadline.
