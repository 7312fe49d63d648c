# street-8: the payee's reason for a refusal is lost

Found by the model that tested against other wallets' servers.

**Cause.** A reason was cut to its first 200 characters, which Core Lightning fills with the encoded request. And the body of an HTTP 429 or 5xx was not read for one.

**Fix.** `destination.Quote` shortens long words before it cuts, for offers and for LNURL alike, and `unavailable` has the server's reason. It costs nothing.

**Tests.** `TestAReasonSurvivesTheLongWordBeforeIt` and `TestALinkThatAnswersOnceIsFetchedOnce`.
