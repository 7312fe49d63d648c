# sounder-4: a full wallet goes on growing until it is detached

Open. Found by the model that tested upgrades, as a variant that the fix of [roll-5](roll-5-a-wallet-at-its-quota.md) misses. With a quota of 2 MiB, 385 refused payments or 248 received keysends detached a full wallet.

**Cause.** A refused call still stores its audit record and its key, and keysends are not refused.

**So far** a pass that does not fit stops, and leaves the last sixteenth of the quota to records ([sounder-3](sounder-3-the-upgrade-fills-a-vault.md)). That only puts it off. `PruneHistory` attaches such a wallet again.

**The fix to try** is to refuse before the audit record and the key are written, and to fail keysends and invoice requests while the wallet is full. It has not been built: a retry of a payment that has succeeded must still get its answer, and the audit log promises a record of each call.

**Test.** `TestOpenBugRowsThatAFullWalletStillTakesDetachIt`.
