# archive-3, archive-4: the receipt of a spliced-in payment did not name its payers

**Found by** the model that tested backups and restores. archive-3 came with the fix of [steward-1](steward-1-a-push-had-no-receipt.md), and 0.4.0 has archive-4.

**How it showed.** A restored hub took the money of a second payer whom it had refused (archive-3). It lost the whole of a payment that had come in parts (archive-4).

**Cause.** A push was one payout of the whole amount, which any payer could match. No part was large enough for it.

**Fix.** The hub's offer has a source tag for each part, and the payee gives those back with its note. Each tag is then a payout of its own, as for an ordinary forward. A receipt with no valid tag counts as before.

**Tests.** `TestThePushOfOnePayerCollectsNothingFromASecond`, `TestARestoredHubCollectsEachPartOfAPush`.

**Cost.** 16 bytes for each part in the offer, in the acceptance and on the phone's disk. Both ends need format 8.
