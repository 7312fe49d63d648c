# leads-1: the invoice token stops the hub with lists that it abandons

**Found by** the model that tried other testers' leads.

**How it showed.** 900 lists a second with a deadline of 3 ms kept payments waiting for a minute.

**Cause.** The token's turn and quota ended with the HTTP request, while the work stayed in the shards' inboxes.

**Fix.** A call that is given up goes on the request's `Tab`. A `Mark` follows it to the group, and the quota and the turn are released when that is
answered or the leader changes. That covers every method, stream and page.

**Tests.** `TestAListThatIsGivenUpKeepsItsTurnUntilTheShardHasTakenIt`.

**Not chosen.** Waiting for the call's own answer, which for a payment or a wait for events may never come. Sending the deadline along: a caller would
pick one that is just long enough.

**Cost.** One more small call for each that is given up.
