# scroll-2: a splice that had joined another changed its status with no event

Found by the model that tested this round's fixes against the record of clients, on the real programs.

**How it showed.** It read `negotiating` and `pending`, and had events only for `queued` and `locked`.

**Cause.** A rider's row follows its request's, but only the request raised the event.

**Fix.** Each rider raises one too.

**Test.** `TestEachStatusOfAJoinedSpliceHasItsEvent`.

**Cost.** None.
