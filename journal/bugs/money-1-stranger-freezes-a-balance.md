# money-1: a stranger freezes a customer's balance with payments that fail

**Found by** the model that tried to break the fixes for theft.

**How it showed.** After one burst of 100, a phone could spend none of its 300,000 sat until its next splice. 5e3de31 does not have it: it came with
the bond of payments-3.

**Cause.** A side's bond counted every HTLC in its commitments, also those that it never chose.

**Fix.** It counts only those that the side offered, and for an opener the fee of the other outputs, since it can raise the rate under them.

**Tests.** `TestPaymentsThatFailFreezeNoneOfTheirPayeesBalance`.

**Not chosen.** Offering no HTLC that raises the payee's bond, which leaves a merchant about 25 payments in flight.

**Cost.** What a revoked commitment burns on HTLCs that we offered is bounded by the limit on fees and their own claims, and no longer covered by a
bond.

**The two bonds that remained.** A burst still raised the hub's own bond, by about 54,000 sat in the same scene, and that of a phone that had opened its channel. A forward is now `busy` if it would raise either past 2% of the capacity.
A node's own payments are not held to that, since no stranger causes them. `TestAStrangersForwardsTieUpLittleOfWhatAHubCanSend`, `TestAStrangersForwardsTieUpLittleOfAPhoneThatPaysTheFee`.
It costs a channel of 1,000,000 sat some forwards in flight: it holds about 55.
