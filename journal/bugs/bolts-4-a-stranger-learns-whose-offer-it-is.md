# bolts-4: a stranger learned whose offer it was

Found by the model that tested offers and addresses.

**How it showed.** Only the true issuer answered a request whose reply path began at a guessed node id.

**Cause.** A wallet peeled its own hop off a path, which no other wallet would have forwarded. It also took a shortcut to a reply path that began at one of its peers. The payer did the same with the paths of an offer or an invoice.

**Fix.** A reply always goes back through the hub that brought the request. A node that forwards nothing skips no hop of its own, for a request or a payment.

**Test.** `TestAReplyPathThatGuessesTheIssuerGetsNoAnswer` and `TestAWalletDoesNotShowThatAPathHasGuessedItsID`.

**Cost.** A wallet cannot pay a path that begins at itself. Nobody else could pay it either.
