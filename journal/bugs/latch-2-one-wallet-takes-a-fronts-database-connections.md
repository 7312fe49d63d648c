# latch-2: one wallet takes a front's database connections

Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** 31 of 32 waited for that wallet's row, and another phone could not pay for 20 s.

**Cause.** A key's ninth connection closed its first, but that one's call ran on. So a key had any number of calls in the store, each holding a pooled connection while it waited for one row.

**Fix.** A key has two calls in the service at a time, and all strangers together eight. Others wait outside it, and stop waiting when their connection is closed.

**Tests.** `TestOneKeyAndAllStrangersHaveFewCallsInTheService`.

**Cost.** A wallet whose two calls hang in the store waits up to 10 s for a turn.
