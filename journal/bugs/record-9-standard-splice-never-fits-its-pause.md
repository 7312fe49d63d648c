# record-9: a standard splice-in of a few coins is accepted and never fits its pause

**Found by** the models that checked the record and tested the hazards: 5 coins at a round trip of 180 ms, 2 at 250 ms, 20 at 100 ms.

**Cause.** Each input and output took a round trip, within a pause of 1.75 s. Nothing knew a link's round trip, and three pauses that ran out failed the request.

**Fix.**

- `Builder.Ahead`: to a spliced peer each side sends its whole part and its first `tx_complete` at once. Nothing that we add depends on the peer's additions, and the construction cannot end before those messages.
  So a peer that answers each message before it reads the next sees the same turns, and earlier releases need no change. BOLT 2 lets others object, so they get that only from an initiator whose turns would not fit.
- A splice then needs three round trips of its pause, however many coins it has. On a link of over 583 ms the request, its quote and a bump are refused as `unsupported`, with the way round.
- `peer/roundtrip.go` times a link by up to three pings, unless its handshake was quick. It keeps the least, so that a busy moment refuses nothing.
- A request that is accepted and then meets a slow link or peer waits, with one pause in each block, and fails after 144. A peer's abort of our finished transaction now fails it at once, where three tries used to.

**Tests.** `TestManyCoinsFitThePauseOfASlowLink`, `TestAStandardSpliceIsRefusedOrCarriedOutOnAnyLink`, `TestARequestOutlastsASlowPeriod`, `TestARequestFromBeforeASlowConnectionPausesNothing`,
`TestALinkIsSlowOnlyAfterSeveralSlowAnswersAndUntilAQuickerOne`, and `TestCLNSplicesInManyCoinsOnASlowLink` with Core Lightning. They replace one that expected the failure after three pauses.

**Wrong first.** A ping at the start of every slow or relayed link. On a loaded host any link is that, and callers with no channel got it too.

**Cost.** A ping or three on such links, if the peer can splice.
