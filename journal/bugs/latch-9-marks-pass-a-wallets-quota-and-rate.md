# latch-9: marks pass a wallet's quota and rate

Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** One caller kept 8 MiB under a quota of 1 MiB, and made over four times the writes that it was allowed.

**Cause.** Only writes of entries were paced and counted.

**Fix.** The server paces every call of a key, and remembers that across its connections. Each machine number up to the highest with a mark counts as 8 kB toward the quota.

**Tests.** `TestEveryCallOfAKeyIsPacedHoweverItConnects`, and `marks and quota` among the tests of every store.

**Cost.** A machine's first mark also writes the account, which has one more field. Older vaults ignore that.
