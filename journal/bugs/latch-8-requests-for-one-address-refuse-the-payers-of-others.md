# latch-8: requests for one address refuse the payers of others

Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** While one address was flooded, most payers of another were told that its wallet had had too many requests.

**Cause.** Every request was passed to the hub, so all names shared the token's 1,000 calls a second.

**Fix.** The server passes on 20 a second for each wallet, and 50 for each client if it serves TLS itself.

**Tests.** `TestNeitherOneAddressNorOneClientUsesUpTheToken`.

**Cost.** A provider that pays for all its users from one address has 50 invoices a second.
