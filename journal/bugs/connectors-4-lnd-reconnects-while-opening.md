# connectors-4: a channel with lnd never opens if the link is renewed meanwhile

**Found by** the model that tested the connectors.

**How it showed.** After any reconnection before the third block, both ends stayed `opening`.

**Cause.** We waited for `channel_reestablish` before `channel_ready`, and lnd waits the other way round.

**Fix.** With another implementation, its own `channel_ready` is enough for ours to go. No update is sent or taken until the numbers have been compared.

**Test.** `TestAnLNDThatReconnectsWhileOpeningIsToldThatWeAreReady`. **Cost.** None found.
