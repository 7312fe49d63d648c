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

**Left.** A burst still raises the hub's own bond on that channel, by about 54,000 sat in the same scene, so it has that much less to send. A phone
that opened its channel can get a bond for a stranger's outputs in a dear market.
