# restore-7: an old receipt collects from a second payer

Open. `TestOpenBugAnOldReceiptCollectsFromASecondPayer` shows it. **Found by** the model that tested restores. It is also in 0.4.0.

After the backup one payer pays an invoice, and that ends at both ends. A second payer's HTLC for the same invoice is waiting when the hub is restored. The hub takes the payee's receipt of the first payment for the second, and collects it.

A receipt does not say whether its payer's side has ended, and the hub has lost that. No fix was built. An expiry in the receipt would not be enough, since the script of the second payer's HTLC shows none. The first payer could list what it has paid since the backup, but it may be away, and the hub cannot wait for every peer.
