# arrival-6: a new user's splice-out waited without a word, and nothing woke the phone

Found by the model that tested a wallet's life.

**How it showed.** It was `queued` with no reason, `HandleWake` said only that its deadline had passed, and the money was not sent until the app next ran.

**Cause.** Only a failed try gave a request a reason. The waits named only a duty toward the chain. A hub hears of no standard splice until it begins.

**Fix.** A request that cannot begin says why. The waits name the channel that keeps them open. A hub wakes a phone that is offline when its first funding has 3 confirmations. That needs no new message, so it also serves phones of 0.6.0.

**Test.** `TestANewUsersSpliceOutSaysWhatItWaitsForAndItsPhoneIsWoken` and `TestAWaitSaysWhichChannelKeepsItOpen`.

**Cost.** One more wake for each channel that is sold, whether or not a splice waits. It is not repeated if the push notification is lost.
