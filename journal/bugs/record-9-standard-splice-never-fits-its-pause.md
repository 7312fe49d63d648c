# record-9: a standard splice-in of a few coins is accepted and never fits its pause

**Found by** the models that checked the record and tested the hazards: 5 coins at a round trip of 180 ms, 2 at 250 ms, 20 at 100 ms.

**Cause.** Each input and output took a round trip, within a pause of 1.75 s.

**Fix** (`Builder.Ahead`). To a spliced peer each side sends its whole part and its first `tx_complete` at once. Nothing that we add depends on the peer's additions, and the construction cannot end before those messages.
So a peer that answers each message before it reads the next sees the same turns, and earlier releases need no change. A splice then takes four round trips, however many coins it has.

**Test.** `TestManyCoinsFitThePauseOfASlowLink`, with 22 coins from one end or both at 300 ms. **Cost.** None.

**Left.** Other implementations still get one message a turn, since BOLT 2 lets them object. With them, and on a link of over about 550 ms, the request is still accepted and then fails, with a reason that names the link.
A channel does not know its round trip when it is asked.
