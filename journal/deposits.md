# Deposits that show at once and join the channel

In 0.3.0 a deposit showed nowhere until it was mined, and then stayed on chain until the app worked out an amount and a fee for a splice-in.

## Which money joins

| Option | Verdict |
| --- | --- |
| All of a phone's wallet, by default | Not built. A program written for 0.3.0 funds an address and then calls `splice in`, `open` or `withdraw`. Each would find the money taken |
| All of it, behind a setting | Not built. It would also take back a splice-out to the wallet, and the proceeds of a close |
| Deposits to addresses that were asked for as swap-in addresses | Chosen. It needs no setting, and no existing call changes |

The wallet stores one bit for each address, and no list of deposits to process. After each block it offers the shard whatever is still free at those addresses, and the splice
may spend only such coins. So a crash or a repeat cannot move other money. The request's key names the newest deposit, which is what makes a cancellation last.

## Who pays when the feerate moves

A splice-in had a fixed amount, and the wallet paid the fee on top. A request for everything would then fail at any rise before the next hourly settlement, and setting the whole fee limit
aside would leave a small change output each time. These requests instead fix the total that leaves the wallet, and the channel gains that less the fee. With an RBF bump, each candidate
then has its own amount. The first version read the amount after the lock had cleared it, and reported 0; every test of the feature caught that.

The limit of 3% and 10,000 sat, and the 20,000 sat that stay for fee bumps, are judgements and not measurements. The limit pays for one deposit at up to about 40 sat/vB.

## Seeing the mempool

Unconfirmed deposits are kept out of the state machines. Nothing may depend on them, and each machine of a cluster has its own server's mempool. The API asks the chain client when a balance is read.
Following the mempool all the time would have every node download every transaction twice, so the client scans only when asked. After a scan it rests ten times as long as that took, up to 20 s.
This has not been run against a mempool of mainnet's size.
