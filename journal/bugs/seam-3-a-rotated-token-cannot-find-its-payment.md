# seam-3: a rotated token was told that its own payment did not exist

Found by the model that tested the lists which 0.6.0's features were not added to.

**How it showed.** A token paid under a key, was rotated to have only `GetPayment`, and got `not_found` for that key.

**Cause.** The owner of a key was derived from the token's present methods. One with no keyed method meant the admin's keys.

**Fix.** A token's name decides. Only a lookup of a key that the token has never used, by a token that can make none, goes on to the admin's, as the manual of 0.6.0 promises (`app/api/keyowner.go`).

**Test.** `TestATokenThatMayMakeNoMoreKeysStillFindsItsOwn`.

**Cost.** One or two more reads for such a token's lookup.
