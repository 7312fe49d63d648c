# field-2: a block that takes over 30 s to download is never read

**Found by** the model that replayed other projects' reports.

**How it showed.** A phone with 0.8 Mbit/s stayed at one block for good.

**Cause.** The whole exchange had a deadline.

**Fix.** An exchange ends only after 30 s with no byte. Arriving bytes also count as the server's answer, but for only 2 minutes, since the tip is not
polled meanwhile. The download goes on after that.

**Tests.** `TestAnExchangeEndsOnlyForSilence`, `TestAnAnswerThatIsArrivingIsNoSilence`.
