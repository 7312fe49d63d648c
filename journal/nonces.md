# Fresh entropy in each nonce

## The problem

RFC 6979 makes a nonce from the key and the digest alone. A reconnection signs the same commitment again, so two signatures had one nonce. If a
hardware fault spoils either one after the nonce is drawn, the peer has two equations in two unknowns, and our key. The vector code is our own, and
nothing checked its output. This was found by reading.

## The options

| | Cost for one signature | |
| --- | --- | --- |
| Verify each signature before it leaves | 4.2 us more than its 1.7, and the public key | Keeps signatures repeatable |
| Sign twice and compare | 1.7 us more | A core that always errs in the same way passes, and another core then signs correctly |
| Add 32 fresh bytes, as RFC 6979's section 3.6 allows | 2 more SHA-256 blocks, beside 16 | libsecp256k1 has it, so the two back ends can still be compared bit for bit |
| Mix the entropy into the digest that the nonce is drawn from | None | Our own construction, with no outside oracle |

The times are the round's earlier measurements of the two jobs. We chose the third. A spoiled signature still leaves, but the peer refuses it and the next connection mends that.

Invoices were an exception at first, since we thought that a repeated `CreateInvoice` must make the same text. It returns the stored one, so they now take entropy too. They are checked as well, as a by-product of [finding the recovery id](own-payments.md).

## What it touched

- The simulator must replay, so a worker's entropy comes from its seed, which is secret and new at each start. A virtual machine that is cloned while
  running repeats that stream. It then has plain RFC 6979's protection, and no less.
- BOLT 3's vectors need nonces without entropy. Zero entropy means none, and such a job goes to libsecp256k1.
- One test compared two runs' transactions byte for byte, and one of the runs signs more often. It now has constant entropy.
- `channel_update` was signed by a lone job at each connection. It now joins the Step's batch.
