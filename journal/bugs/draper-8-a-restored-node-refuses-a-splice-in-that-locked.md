# draper-8: a restored node refuses a splice-in that has locked

**Found** by the model that tested answers.

**How it showed.** The key of a splice-in from after the backup was repeated between `recover` and the close. It got `conflict` or `insufficient_funds`, as if it had never been made.

**Cause.** A splice-in is priced first, and the ledger of refusals passed that refusal on before the stale channel saw the request.

**Fix.** `mayHaveSpliced`, which comes before that ledger, now covers a stale channel as well as one that is gone. It costs nothing.

**Test.** `TestTheWalletsRefusalOfASpliceInDoesNotHideThatALostStateMayHaveMadeIt`.
