# seam-7: any token could give `key_owner` with `CreateOffer`

Found by the model that tested the lists which 0.6.0's features were not added to. A shop's token used up the admin's key.

The check of `key_owner` had its own idea of a keyed request, which an offer did not fit. It now asks `makesKeys`, as [bolts-7](bolts-7-tokens-share-the-keys-of-offers.md) does.
`TestATokenThatOnlyMakesOffersHasKeysOfItsOwn` shows it. It costs nothing.
