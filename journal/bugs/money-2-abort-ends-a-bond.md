# money-2: a replacement that is aborted and made again has no bond

**Found by** the model that tried to break the fixes for theft.

**How it showed.** The peer kept a dear commitment on it, spent its balance after the lock, and published that. The hub lost 1,768,783 sat.

**Cause.** The bond lived in the candidate, which an abort drops. The same txid can come again.

**Fix.** A splice of either kind stores the highest bonds of the candidates that it has dropped, and every later candidate begins with them.

**Tests.** `TestABondOutlastsTheAbortOfItsCandidate`, with a crash between the tries. `TestABondOutlastsTheAbortOfASettlementsAttempt` is the same for a settlement. A later splice has a new funding key, and so cannot repeat the txid.
