# wallet-3: peers' commitments that wait in the mempool hold every coin

**Found** by the model that tested the wallet. Sixteen phones force-closed before a rise in fees, and 802,000,000 sat stayed reserved.

**Cause.** The hub funded a child for its own commitment, which the peer's kept out of the mempool. The child paid the market, so no test of its price would have freed the coin.

**Fix.** With no HTLC at stake, a child waits for a look into the mempool and takes no coin while another close is there (`onchain/parked.go`). Not every server can say, so a loan with no deadline
near also ends after 24 blocks, and its purse rests for 144.

**Test.** `TestAPeersCommitmentInTheMempoolHoldsNoCoin`, with and without a mempool that shows it.

**Cost.** One look for each such close in each block. On a server that cannot look, one refund each 168 blocks while the market stays high.

**Rejected.** Paying for the peer's commitment always: any customer could then have the hub pay for its close. Ending a loan after 6 blocks: an estimate aims at 6, so honest claims would often be refunded.
