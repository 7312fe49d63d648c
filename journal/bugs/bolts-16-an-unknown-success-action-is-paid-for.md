# bolts-16: an unknown success action was paid for and dropped

Found by the model that tested offers and addresses.

**How it showed.** The node paid 20,000 sat, and returned no action.

**Cause.** `parseAction` ignored what it could not read.

**Fix.** An unknown or malformed action is `rejected` before the invoice is stored. A link to another host was dropped too, and is now text in the message.

**Test.** `TestASuccessActionThatCannotBeShownIsNotPaidFor`.

**Cost.** A server with a newer kind of action cannot be paid, as LUD-09 requires.
