# roll-24: an offer's key signed in variable time

Found by the model that reviewed the known issues.

**How it showed.** By the code, any stranger could have a wallet sign with an offer's key as often as it liked, and btcec's signing time depends on the nonce.

**Cause.** The Go package of libsecp256k1 does not compile its module for BIP 340.

**Fix.** `curve.SignSchnorr` builds the signature from the constant-time base multiplication and scalar arithmetic that the node already has.

**Test.** `TestSchnorrSignaturesAreBtcecs` shows that the bytes are the same as before. `TestTimingIsIndependentOfSecrets` has a case for it, and runs only with `-timings`.

**Cost.** None.
