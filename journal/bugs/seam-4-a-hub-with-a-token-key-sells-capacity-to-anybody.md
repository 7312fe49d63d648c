# seam-4: a hub with a token key sold capacity to anybody

Found in 0.6.0 by the model that tested how the features of 0.6.0 meet, on the real programs.

**How it showed.** It refused a quote to a wallet with no token, and then sold that wallet the capacity.

**Cause.** The check of a purchase read `Token`, which is empty when there is a key.

**Fix.** It asks `Admits` and `TokenFor`, as quotes and orders do. A new key revokes earlier admissions.

**Test.** `TestCapacityIsSoldOnlyToABuyerThatHasShownItsOwnToken`.

**Cost.** One row for each wallet that has asked for a price with its token.
