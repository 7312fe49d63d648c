# closes-5: a cooperative close in a spike gives the opener's balance to the fee

**Found by** the model that tested closes.

**How it showed.** At 400 sat/vB both ends of a channel of 50,000 sat signed a close with no output. No mempool took it, and the money was in no part of the balance.

**Cause.** The opener's limit was its whole balance, and either end can ask for the close.

**Fix.** The opener pays at most half of its balance, and past 10 sat/vB at most a twentieth. A close has no deadline, so it then waits for the market. The other side, if it has no output
itself, signs for at most half of the opener's balance, since an opener of 5e3de31 still offers all. A close with no output that is already signed is replaced on the next connection.

**Tests.** `TestACloseInASpikeTakesLittleOfTheOpenersBalance`, `TestNoCloseIsSignedThatHasNoOutput`.

**Cost.** In a spike the close of a channel whose opener has little is slow for both ends. It has an alarm then (review-3), and either can force it.

**Not done.** Offering again when the market moves: a capped close is mined by itself when fees fall, and each new connection negotiates afresh.
