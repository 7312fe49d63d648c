# clients-14: `WaitPaid` fails on a paid invoice

**Found by** the model that tested the clients.

**How it showed.** It ended with `no_answer` after a minute of reading blocks.

**Cause.** `GetInvoice` waited for the reading, and a wait ended at any error.

**Fix.** `GetInvoice` is answered from the store. Every wait goes on after a retryable failure, until its context ends or the node has stopped.

**Tests.** `TestAWaitOutlastsRetryableFailuresUntilThePhoneIsClosed`.
