# Signet and mainnet

The node ran only on regtest. It took the best chain on its server's word, had the same keys everywhere, and its seed had no checksum and no date.
A restore on mainnet would have read over a terabyte of hex.

## Where the checked headers begin

| Option | Headers at each start on mainnet | Drawback |
| --- | --- | --- |
| The genesis block | About 970,000 | Two calls for each, or a new file of 78 MB |
| A built-in checkpoint | 160,000 from btcd's newest, and 52,000 more each year | The same, unless every release brings a new one |
| A whole difficulty period below the tip, with a floor on difficulty | 2,017 to 4,032 | The floor must stay under the real difficulty |

We chose the third, which stores nothing. The floor is 2^44, a fifth of the difficulty at block 840,000, so a forger needs the work of 400 such blocks
to deceive a node at its start. A running node also refuses a chain with less work than its own. Only the chosen option was built; the counts are arithmetic.
A light client can begin the same `consensus.Headers` at a checkpoint.

Headers show neither a height nor a signet's signature, so the tip's block is read before the tip is taken. Its signature covers its parent's hash,
and so vouches for the whole chain. Regtest is left unchecked, since work is free there.

Two first choices failed in testing. With Bitcoin's limit of two hours, a node with a slow clock never read another block, so the limit is now 50 hours.
And a fallback on a refused chain still counted as being ahead, which blinded a node whose other server was good.

btcd checks a header's context too, but through two interfaces with eleven methods, and it keeps its retargeting private, which the lab's miner needs.
Our rules are about 30 lines. In a single trial they passed mainnet's first 100,000 headers, and the signature of the default signet's block 1. Neither is in the repository.

## Where the birthday is kept

lnd's aezeed has one, but BIP 39 wallets cannot read it. A date beside the words has no checksum, and a mistyped year would hide coins with no error.
So the day is 16 bits of a 24-word phrase's entropy, with a 32-bit tag that tells it from another wallet's phrase. That leaves 208 random bits. Twelve words have no room.

The day becomes a height at `init --restore`, and not at each start. Otherwise a start without a server would fall back to block 1, and a lower height makes the node search again.

## The lab's signet

An easier target would have needed a setting that Bitcoin Core lacks, and tests would have skipped the real rules. So the lab mines at signet's true
minimum, about 4.8 million hashes a block. It begins at height 1 with no coinbase maturity, since 101 blocks would take a minute of CPU. The tests of
retargeting and reorgs use a miniature network with periods of 20 blocks.

## Which mempool the lab has

Core 31's rules are a choice, and 28's stay the default. The node supports both, and for chains of its own transactions 28 is the stricter.
With 31 as the default, the tests of `wallet`, `settlement` and `onchain` passed, but for three whose pin of 25 descendants no longer pins.
