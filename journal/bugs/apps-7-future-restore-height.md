# apps-7: a future `restore_height` cannot be corrected

**Found by** the model that tested apps and held a record to the promises.

**How it showed.** It was accepted beside a syncing server. Lowering it as advised found no coin.

**Cause.** The first run stored it as the cursor for good.

**Fix.** A cursor that has acted on no block follows a lower setting.

**Tests.** `TestABirthThatWasSetTooLateCanBePutRight`.

While the server cannot see there is no tip to check a height against, so it is accepted, and the balance says why it is empty.
