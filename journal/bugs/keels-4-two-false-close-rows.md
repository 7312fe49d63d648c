# keels-4: a restored hub's export has a gain that never was, and a second row that takes it back

**Found** by the model that tested the last fix of [leads-13](leads-13-six-small-leads.md), which had caused it. It was never released.

**Cause.** What a close was expected to pay left out every offer that might yet succeed. A doubted offer that had succeeded was left out twice.

**Fix** (`channel/books.go`). Only a penalty leaves offers out, and no doubted one. Otherwise an offer that the lost state had failed would have shown as such a gain too.

**Test.** `TestAPayeeGivesARestoredHubThePreimageThatItHasLost` now looks for such a row, and fails without the fix. **Cost.** None.
