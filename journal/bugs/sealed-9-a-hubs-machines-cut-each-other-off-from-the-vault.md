# sealed-9: a hub's machines cut each other off from the vault

Found in 0.6.0 by the model that tested the vault, on the real programs.

**How it showed.** With nine machines, about four at a time could not reach their freshness marks. With eight, all could.

**Cause.** A hub's machines share one key, and a key could have 8 connections, because that number also bounded its memory and its calls.

**Fix.** Those have their own bounds now, so a key may have 256 connections. A full server closes those of the key that has most. Hubs of 0.6.0 need no change.

**Tests.** `TestAHubsMachinesKeepTheirConnectionsUntilTheServerIsFull`.

**Cost.** None. The key's 200 calls a second are the marks of 200 machines.
