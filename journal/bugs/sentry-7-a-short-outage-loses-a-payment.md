# sentry-7: an outage of under 144 blocks loses a whole payment

Found by the model that tested the tower, on the real programs. The tower went down 4 blocks after a close, for 141 blocks.

**Cause.** It left the first 6 blocks to the phone, and those came out of the window.

**Fix.** It sends a claim at once. The head start kept a dear version from replacing a running phone's claim, and since [sentry-2](sentry-2-the-tower-pays-half-in-a-calm-market.md) the tower bids no more than the market.
Keeping it for a phone that has called since the close would have kept the bug for a phone that then stops.

**Test.** `TestAnOutageOfUnder144BlocksLosesNeitherAPaymentNorItsFee`.

**Cost.** On a phone's own commitment the tower's prepaid claim can win over a cheaper one that the phone would have made with a coin.
