# The seed at rest, and named tokens

A trial of the node as a wallet provider would use it found three faults. The seed was a plain file on every machine. The only token that could pay an invoice could also
empty the wallet. And a withdrawal of 1 BTC left no trace of who had asked for it. The options below were weighed by reasoning, and only the chosen ones were built.

## The seed

| Option | Verdict |
| --- | --- |
| Start locked, and unlock through the API | A hub that restarts at night would sit locked while its HTLCs expire. It also needs a second server that runs without keys |
| A password in `spliced.toml` or in an environment variable | The first is copied with the seed, and the second is readable in `/proc` |
| A password from a file, a pipe or the terminal | Chosen. systemd's credentials, container secrets and secrets managers can all give a file, so the node needs to know none of them |

The key derivation's cost is fixed by the format's version, and not stored, so a damaged file cannot ask a phone for gigabytes. An AEAD alone cannot tell a wrong password
from a flipped bit, and the remedies differ, so there is a checksum too. A new password is a rename over the old file, after the new one has been decrypted once.
We keep no copy of the old file, because that would keep the old password alive.

## Where tokens live

| Option | Verdict |
| --- | --- |
| Macaroons, or any token that carries its own terms | Revocation and a daily limit need shared state anyway |
| A cache on each machine, with a lease | Saves a flush on each call, but a revocation must then wait out the lease, on clocks that may stop |
| A share of the limit for each machine | A large payment would not fit in any share, and a dead machine's share is stuck |
| Ask the control group on each call | Chosen. Its answers pass the gate, so they are linearizable with no new mechanism |

The secret is a MAC, so a machine refuses a forged token without asking anybody. We first meant to key it from the seed, so that named tokens would outlive a rotation of the admin token.
But the manual gives that rotation as the cure for a leak, and a thief would simply have made himself a named token. So the key is the admin token that made the request.

## The limit

Payments happen on shards, and the limit is in the control group, so no one record can hold both. The API reserves the worst case first, and corrects it afterwards. Every failure between the
two leaves too much reserved, and never too little.

Three simpler rules fail:

- **One reservation for each call** charges a retry twice, and then refuses the caller who only wants to learn an outcome.
- **One for each key, freed by any failure,** lets two calls share it, the first fail and free it, and the second pay. So a charge lists its open calls, and remembers if one ended unsure.
- **A key that has succeeded is free for a day.** `PruneHistory` forgets keys. A token could repeat an old keysend of 1 msat, and after a pruning use its key for any amount, or for any fee to a node in its own hints.
  So the amount is part of what names a charge, and a free repeat may pay no routing fee.

Withdrawals and openings had no fee limit, and a wallet of small coins makes the fee large at any feerate. They gained one. For bumps, closes and settlements we found no honest bound in the request, so a limited token cannot have them.

## The audit log

The built-in tokens' calls were not to become slower or less available, so they cannot wait for the control group. Putting the token's name in each payment's own row would be atomic, but it
changes the stored types of five kinds of request, and misses calls that store nothing. A queue in memory loses the last records in a crash. So each machine appends to a file without flushing it,
and sends batches. The price is a window of about 250 ms in which a power cut loses records. Named tokens have none, since they visit the control group anyway.
