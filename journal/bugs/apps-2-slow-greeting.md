# apps-2: a woken wallet refuses its payment if its server takes over 1 s to greet

**Found by** the model that tested apps and held a record to the promises.

**How it showed.** Every held payment failed as `unavailable`.

**Cause.** A start that gave up waiting called the server silent at once.

**Fix.** A server that has neither answered nor failed is waited for as after a sleep.

**Tests.** `TestAServerThatIsSlowToGreetIsWaitedFor`.

**Cost.** On a network that drops everything, calls that do more than read wait up to 10 s after a start.
