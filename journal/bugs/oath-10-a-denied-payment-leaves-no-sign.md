# oath-10: a hub that denies having collected a payment leaves no sign

**Found by** the model that played a dishonest peer, on the real programs.

**How it showed.** A hub took the preimage for a push, collected 300,000 sat, and said that it had not. The invoice read like one that nobody had tried to pay, so its owner would blame the payer.

**Cause.** The invoice kept no record that its preimage was out.

**Fix.** It does now, and shows `preimage_revealed` until it is paid. An invoice that a payer asked for is then kept and listed like any other. There is no alarm, since an honest hub gives the same answer after a failover.
The theft itself is the stated risk of a payment that is spliced in.

**Test.** `TestAnUnpaidInvoiceShowsThatTheHubHasItsPreimage`.

**Cost.** One field in the API, and a flag in format 10.
