# wallet-4: change of 125,001 to 250,000 sat counts as none

**Found** by the models that tested the wallet and checked the record. A hub's opening or withdrawal with such change stayed unmined, with no warning, and `bump` was `rejected`.

**Cause.** Any unconfirmed output of a reserve coin's size was set aside for the reserve, even a full one.

**Fix.** Only as many are set aside as the reserve lacks, and a bump may spend even those, last of all. Its own output comes back to the wallet. A bump that cannot be made is logged.

**Cost.** None.

**Tests.** `TestChangeOfAReserveCoinsSizeCanPayForABump`.
