# twallet-6: incomplete payments fill a wallet's places for orders

**Found by** a model that read the code of standing orders, before their release.

**How it shows.** Anybody who knows a wallet's address or offer sends one tiny part for each of 32 fresh invoices. The wallet then buys no room for 10 minutes, and the sender pays nothing.

**Cause.** An order that its payee has priced keeps its place for its payer's next try, even once it is empty.

**Fix** (`displace` in `liquidity/pricing.go`). When the places are full, a part takes that of the incomplete payment which holds least, if that is less than itself. A displaced payer is told `busy`, and its next try is priced again.
Dropping only empty orders would not do, since a part of 1 sat can be sent again every 90 s.

**What is left.** A sender that keeps 32 parts locked, each as large as an honest payment's first part, still keeps that payment from buying room. The shard's bound of 2,048 waiting parts displaces nothing.

**Test:** `TestIncompletePaymentsKeepNoWalletFromBuyingRoom`, which failed before.
