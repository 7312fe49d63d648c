# ci-4: a buyer pays for a channel that the hub is closing

**Found by** CI, once, in `check`'s `TestSmallRun`: "the hub closed a channel that it had just sold". The same record counted that channel's opening fee as paid.

**Cause.** The promise to keep a sold channel (J8) began when the hub heard the preimage. The phone has paid as soon as it claims the HTLC. If it went offline in between, the hub accepted
an operator's `close`, took the opening fee when the phone came back, and closed the channel. A phone that claimed only after the `close` fared the same.

**Fix.** The promise begins when the hub offers the HTLC (`PromisedFor`). It ends again if that HTLC fails.

**Cost.** A stranger that holds such an HTLC has `close` refused until it ends. A cooperative close would have waited for it anyway, and `--force` still works.

**Wrong guess.** At first it looked like a false alarm, with the check closing a channel that nobody had paid for. The count of opening fees ruled that out. The check could raise that
false alarm too, if the channel was open and its HTLC had not been offered yet. It now asks for the close once the phone shows a balance in the channel.

**Test.** `TestNobodyPaysForAChannelThatTheHubHasAgreedToClose` cuts the connection at each message, and failed without the fix.
