# report-4, report-6, provider-5: scanned codes that were misread or refused

**Found by** the models that read other wallets' bug reports and that built a wallet from the manual. A shop's printed link was taken for a Bitcoin address, and a node's URI for a Lightning address. An invoice in Persian was refused.

**Cause.** Five places each guessed the kind of a code, and three each stripped its scheme. The refusal of descriptions followed BOLT 1 to the letter.

**Fix.** Package `destination` classifies a code once, for every call and command. A node's id at a plain domain with no port stays a Lightning address: some providers name users so, and a wrong guess there only fails a look-up.

An invoice is paid whatever its description holds. BOLT 1's rule protects what the payer sees, and the payer cannot change the text, so `SafeText` gives that protection without the refusal.
It also covers URIs' labels and LNURL metadata, which had none. The node still writes only descriptions that a strict reader takes.

**Tests.** `TestEachCodeIsReadForWhatItIs`, `TestAPayeesTextIsMadeSafeToShow` and `TestAPhonePaysEachKindOfDestination`.
