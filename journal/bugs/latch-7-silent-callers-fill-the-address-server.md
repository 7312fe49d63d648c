# latch-7: silent callers fill the address server

Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** They held all its file descriptors for good, and payers got no answer.

**Cause.** The server had no `ReadTimeout`, no `WriteTimeout` and no limit on connections. Nor had the keepers' server of metrics.

**Fix.** Both come from `sys/webserver`, which sets those. When it is full, it closes a connection of the address that has most.

**Tests.** `TestACallerThatSendsNoBodyOrReadsNoAnswerIsHungUpOn` and `TestOneSourceDisplacesOnlyItself`.

**Cost.** The address server speaks only HTTP/1.1.
