# bolts-7: tokens shared the keys of offers

Found by the model that tested offers and addresses.

**How it showed.** Two tokens that had only `CreateOffer` got one offer for one key, or a `conflict`.

**Cause.** The list of keyed methods lacked `CreateOffer`, so both were taken to mean the admin's keys.

**Fix.** The list is gone. A request makes keys if its message has `idempotency_key` and `key_owner`, and its method is no read (`makesKeys`). Such a call always uses its caller's keys.

**Test.** `TestATokenThatOnlyMakesOffersHasKeysOfItsOwn`.

**Cost.** Such a token that repeats a key from 0.6.0 gets a second offer. The first stays payable.
