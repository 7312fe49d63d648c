# sealed-3, 4, 5 and 13: the vault did not follow a failover of PostgreSQL

Found by the model that tested the vault.

| Bug | What showed | Cause |
| --- | --- | --- |
| sealed-3 | An old primary started again, and no wallet could write. The front ignored SIGTERM | Each connection took the first host that was not in recovery |
| sealed-4 | The primary lost its standbys and then hung, and the vault stayed down | A new connection's verdict waited with no end, under the lock that all others need |
| sealed-5 | A silent host with two addresses kept the vault down | Addresses were tried in turn, for longer than a check may take |
| sealed-13 | After a failover no phone was asked to seal | The listener waited on the old primary |

**Fix.** One type, `primary`, finds the server for every connection. It asks all addresses at once, takes the highest timeline that accepts writes, and keeps to that address while it does.
A failed check ends that server's *term*, and with it every search, verdict and listener that waits for it. The 20 s for other fronts to vouch now count across such attempts.

A lower timeline is only passed over, and not refused, since a restore from a base backup has one.

**Test.** `TestAFrontFollowsAFailoverHoweverTheOldPrimaryFails`.

**Cost.** A new connection is preceded by a short one. While a host of the URL is silent, a start, and the first connection after a failed check, wait 3 s for it.
