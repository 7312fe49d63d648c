# coda-3: parts that a wallet gave back were not sent again

Found by the model that tested this round's last changes, on the real programs. One form came with c41123dd, and the other is in 0.6.0.

**How it showed.** A payer with two channels paid 97% of two channels' room, or more than the room of an invoice with no amount. The payment stayed `pending` for 90 s and failed.

**Cause.** The hub passed parts on up to all of the room, but asked for a split only up to 15/16. Between the two, one part went ahead and the next made an order. The wallet gave the first back with `mpp_timeout`, which the payer took as final.

**Fix.** One bound decides for every part (`Seller.due`). Without an amount the hub cannot know the total, so a part may still go ahead. The wallet now marks that failure (`CauseRecalled`), and the payer sends the part again if it has come back within 4 s while others are open. Doing so for any `mpp_timeout` was tried first: the second of two payers then kept trying, and `TestTheFirstOfTwoPayersInPartsPaysOverRoomThatCameSinceTheInvoice` failed by 149 msat. If a payer has not after 10 s, the hub fails the rest, and the retry buys room.

**Test.** `TestAPayerWithTwoChannelsBuysRoomAtOnce`, `TestAPayerSendsAgainThePartThatWentAhead` and `TestAPaymentFailsSoonIfThePartThatWentAheadIsNotSentAgain`.

**Still open, and the cost.** If the first part goes ahead to an invoice with no amount, and the payer or the wallet runs 0.6.0 or the part has waited over 4 s, the payment fails once, 10 s later (`TestOpenBugAPaymentWhosePartIsGivenBackLateFailsOnce`). With several channels at the payee, a hub of 0.6.0 paid some of those at once. A hub that restarts in those 10 s holds the rest for 90 s.
