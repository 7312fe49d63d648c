# clients-12: `pay` and `withdraw` exit 1 after paying

**Found by** the model that tested the clients.

**How it showed.** With standard output on a full disk, money moved and the command reported a final failure. An argument that was not UTF-8 was
called retryable.

**Cause.** The write's error was returned as the command's.

**Fix.** A command that has had its effect exits 0, and says on standard error how to see the answer. One that is run for its answer still fails. Text
that is not UTF-8 is refused before any call.

**Tests.** `TestAnAnswerThatCannotBeWrittenIsNoFailureToPay`, `TestWhatCannotBeMeantIsRefusedBeforeAnyCall`.

**Not chosen.** Exit 75, which says that no money has moved.
