# backups-9: a wallet that had been restored from its seed missed deposits after a second restore

**Found by** the model that tested backups. It showed 0 sat of 777,000.

**Cause.** A node from the seed gives addresses out within a hub's gap. The node from its backup looked only as far as a phone's.

**Fix.** A full node that has been restored looks 10,000 addresses ahead. Giving fewer out was dropped, since it would not help the backups that exist.

**Cost.** Such a node derives 9,000 more keys at each start.

**Test.** `TestARestoredWalletLooksAsFarAsASeedRestoreHasGivenAddresses`.
