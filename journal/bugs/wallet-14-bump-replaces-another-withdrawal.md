# wallet-14: `bump` of one withdrawal replaces another, and keys then answer wrongly

**Found** by the models that tested the wallet and clients. A later `withdraw all` was replaced, its payee got less, and its key kept a dead txid. The export gave two sweeps one key.

**Cause.** A bump replaced the last sweep of any line that held the txid. Nothing tied a replacement to its withdrawal's record, so the export guessed by address.

**Fix.** A withdrawal of everything is replaced only if it is the one named. Each form of it carries the key, and the record follows the newest, and then the one that is mined.
For replacements that format 5 made, the export matches the address and the amount spent.

**Cost.** A withdrawal that only a later `withdraw all` hangs on is bumped by naming that one.

**Tests.** `TestAWithdrawalOfEverythingIsReplacedOnlyByName`, `TestBumpedSweepsToOneAddressKeepTheirKeys`.
