# bolts-14: a batch of offers failed for its own questions

Found by the model that tested offers and addresses.

**How it showed.** Of 40 offers that were paid at once, 13 failed, and most others took 10 or 20 s.

**Cause.** Each request asked the hub for the same route, and the hub dropped all but ten of the questions.

**Fix.** Requests share one question and keep its answer for a minute. A question with no answer is repeated. A request waits for its turn on the link, and is not sent to be dropped.

**Test.** `TestABatchOfRequestsSharesOneQuestionAndIsPaced`.

**Cost.** After about 50 at once, a phone asks for ten invoices a second.
