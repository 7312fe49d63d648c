# splices-5: a child that the mempool refused is reported as made

**Found by** the model that tested splices.

**How it showed.** A settlement's second child needed another coin. It paid more than the first in all and less for its weight, so the mempool refused it. The hub showed the new rate.

**Cause.** Only the fee was outbid, and a child's refusal was ignored.

**Fix.** One function, `outbid`, prices replacements and children by both rules. A child's weight is stored; an older record counts as the lightest, which asks the most.
While the mempool refuses the newest transaction or a child, the settlement's `reason` says so.

A refused child is not outbid for that: what is left to refuse it, such as a missing parent or a full family, no fee mends.

**Tests.** `TestAChildWithAnotherCoinOutbidsTheLastForItsWeight`, `TestASettlementSaysThatItsChildWasRefused`. **Cost.** Such a child pays more than the ordered rate.
