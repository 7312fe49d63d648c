# draper-5: a splice-out is spent before its lock

**Found** by the model that tested answers.

**How it showed.** The peer was away at the third confirmation of a splice-out to the node's own wallet. The splice was `pending`, but its coin could be withdrawn, and the export's wallet went negative.

**Cause.** The wallet goes by a coin's depth alone.

**Fix** (`splicing/spliceout.go`, `wallet/spliceouts.go`). A channel tells the wallet the script of each splice-out and the candidates that carry it, in the record that stores each candidate. It tells it again when the request ends.
Meanwhile a coin of one of those transactions with that script is pending. A close may still borrow it, whether or not it may have the reserve, because a claim cannot wait for an absent peer. A force-close ends the request, and so frees the coin.
The channel repeats its word every 144 blocks, and the wallet forgets one after 2,016. So a letter that an override has lost cannot hold a coin for good, and a peer that stays away cannot outwait the hold.
A cluster sends these letters only from format 9.

**The first attempt** knew the coin by script and amount, and held it for at most 144 blocks. With it, seed 213 of `TestSeedsKeepThePromises` left a payment unanswered for five minutes, and the change was left out.
Its code was not kept, so that run could not be traced. The likeliest cause is a close that was refused the coin: `Lender.lendable` often asks for the free coins without the reserve, as a withdrawal does. That is a guess. Seed 213 passes with the present hold.

**Tests.** `books/spliceout_test.go`: at either end, in a settlement or not, to an address of the wallet's own, over a restart, past 2,016 blocks and through a force-close. `wallet/spliceouts_test.go` has the close that borrows the coin, and the hold that expires. The simulator asks the wallet after each block while a deep splice-out is unlocked (`sim/spliceouts.go`). With the hold removed, 5 of the 24 seeds of `TestASpliceOutIsNotSpendableBeforeItsLock` fail.
