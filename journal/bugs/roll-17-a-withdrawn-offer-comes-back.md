# roll-17: a withdrawn offer was payable again after a restore

**Found by** the model that read the journal and the manual.

**How it showed.** A wallet withdrew an offer, and was restored from an earlier backup or its seed. It then answered requests for that offer again.

**Cause.** [An offer needs no row](../issuing-offers.md#an-offer-needs-no-row), and only its row said that it was withdrawn.

**Fix** (`recovery/channels/withdrawnoffers.go`). The wallet's backup with each peer names the withdrawn offers that have not expired, and is sent again at each withdrawal. The hub returns it at the start of a connection, before any request.

The other lead was to answer no request after a restore until the app has confirmed its offers. That would stop every printed offer of an app that knows no such call, and a lost sale is the commoner harm.

**Test.** `TestAWithdrawnOfferStaysSoAfterARestore`.

**Cost.** 16 bytes in the backup for each such offer, from format 10 on. An offer that the restored disk lacks is not listed, and its key cannot be used again.

**What is left.** The hub keeps a backup only from a wallet that has a channel, and may withhold it. A withdrawal that was made with no channel, or with no connection since, is on no disk but the lost one (`TestOpenBugAnOfferThatWasWithdrawnOfflineComesBack`).
