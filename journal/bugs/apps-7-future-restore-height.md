# apps-7: a future `restore_height` cannot be corrected

**Found by** the model that tested apps and held a record to the promises.

**How it showed.** It was accepted beside a syncing server. Lowering it as advised found no coin.

**Cause.** The first run stored it as the cursor for good.

**Fix.** A cursor that has acted on no block follows a lower setting.

**Tests.** `TestABirthThatWasSetTooLateCanBePutRight`.

**Left.** It is still accepted while the server cannot see, and the balance says why it is empty.
