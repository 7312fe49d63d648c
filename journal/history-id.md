# The history id

**The problem.** A restored node has forgotten some idempotency keys, and a forgotten key looks like a new one. So a retry paid twice ([stale-3](bugs/stale-3-a-retry-after-a-restore-pays-twice.md)),
or read `failed` though it had paid ([draper-6](bugs/draper-6-a-restored-payer-says-failed-of-a-paid-one.md)). Margins of time only moved the line. Only the caller remembers when its key was new.

**The design.** The control group holds a random id. The caller stores it with its key. The machine that takes a call compares the two, and on a mismatch hands the key's group a ready refusal, `outcome_unknown`.
That path existed: a group gives such a refusal only if the key is neither at work nor done. Any other failure that would deny the work, such as `not_found` for a lost channel, becomes `outcome_unknown` too.

The id is drawn when first asked for, and stored with the group's count of signs of a restore. A proof of a stale disk deletes it, and so does a letter from a shard that has been overridden.
A sealed restore from a vault inherits those signs, and so keeps the id with no code of its own.

These were weighed and not built:

| Option | Why not |
| --- | --- |
| The id inside the key, required | It breaks every program of 0.5.0 |
| Each shard holds the id, and halts until it has it | It saves the round trip, but each split, merge and override must then carry the id, by mail that an override can lose |
| An id made of every group's mark | A keysend spans two shards, so each call would have to ask all of them |
| A counter | One backup that is restored twice would give one id twice |

**Evidence.** The simulator's clients retry payments to Lightning addresses for a whole run, and no key may get two invoices. It passes with the field, and without it 7 of 8 seeds of `seed-hub` fail.
It also requires that a node which has lost nothing keeps its id. `TestAKeyWithItsHistoryBeginsNothingAfterARestore` retries seven kinds of call on the real program.

**Wrong guesses.** The first client counted an invoice as paid once it was bound, and a sealed restore then seemed to lose one. A binding's answer does not wait for the vault, but the payment after it does, so the client now waits too.
The new traffic also met a keysend with no history that read `failed` on a hub from its seed. We took that for draper-6, and widened the simulator's excuse. But the simulator's keysends lacked the tag that a real one with a key has. In that corner they now have it, and the excuse is as it was.

**What is left.**

- Callers that send no history. `api.require_history` is off so that they keep working.
- A restore that nothing notices keeps the id, until a peer or the chain proves it.
- The check and the work are two steps. A machine that outlives an override can repeat a call that it checked before. When only a shard is overridden, the id changes one letter later.
- Lookups and exports after an override are as wrong as they were (unlisted-36, unlisted-37).

**Cost.** One more round trip for a call that names a history, and one for `GetInfo`. A move to new disks makes the keys that are in flight and not yet stored unknown, though it has lost nothing.
