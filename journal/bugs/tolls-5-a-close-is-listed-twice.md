# tolls-5: `ListTransactions` lists an unmined cooperative close twice

**Found by** the model that tested the fix of pouch-5.

**How it showed.** The peer reconnected between two pages, and the close came again at the end.

**Cause.** Each connection signs the close again, and `Wallet.publish` gave the same transaction a new `Order`, by which census-5's token goes.

**Fix.** A transaction that is published again keeps its place. It moves to the end only if a later one shares an input with it, since it must then supersede that one.

**Test.** `TestACloseThatIsSignedAgainBetweenTwoPagesIsListedOnce`. My first version passed without the fix, because it never cut the connection.
