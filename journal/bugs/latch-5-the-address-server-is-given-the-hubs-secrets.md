# latch-5: the manual puts the hub's secrets on the public address server

Found by the model that tested the guards. Following the manual, the folder of `lnurl-server` had the Bitcoin node's password, `liquidity.token_key` and the vault's token.

**Cause.** Every command demanded `spliced.toml`, even with `--url`, so three pages said to copy it.

**Fix.** With `--url`, a directory needs only `token`. `--api-cert` names a certificate that no public authority has signed. A directory that has settings works as before. The three pages say to leave the settings on the node.

**Tests.** `TestInitCertifiesAnAPIOffLoopback` calls a node over TLS from a directory with only a token, and the test of Lightning addresses in `phone` now runs its server so.

**Cost.** One flag. An operator who made such a copy must delete it and change its secrets.
