# Splitting the switch

**Problem.** `htlcswitch.Switch` had 249 methods in 44 files. It forwarded, kept invoices, paid, and recovered from lost state, and
any method could read any of its 24 fields. BOLT 12 adds to receiving, paying and forwarding at once.

**Choice.** Five packages, of which none imports the switch.

| Package | Has | Reaches the rest through |
| --- | --- | --- |
| `switchkit` | Mail, peeling, answering an incoming HTLC, clearing between slots | Three methods of the channels |
| `invoices` | Invoices, sets of parts, keysends, arrivals by splice | One method of the channels, and one callback |
| `payments` | The node's payments, hints, idempotency keys | Three methods of the channels, the Payer and two callbacks |
| `recovery/restore` | The date of a restore, and the review | Two callbacks. Payments and invoices ask it questions about dates |
| `recovery/losthtlcs` | Payouts, repeated offers, second copies, orphans | Nine methods of the channels, and a `Host` of eight |

**What was not possible.** One interface of three methods for recovery, as first sketched. Recovery needs to be shown every
preimage while nothing is lost, since a second copy is kept against a later override. So a forward makes two tests of a
flag (`Inherited` on the payer's shard, `Doubts` on the payee's) and one call with its preimage (`Settling`). The rows of the
orphanage mix payments with forwards and cannot be divided without a new format, so `losthtlcs` keeps them and asks `payments` two questions.

**Check.** `schema.txt` is the same but for the names of packages and the case of types. The traces of 38 simulator seeds are the
same byte for byte: eight plain ones, and three each of `lossy-overrides`, `stale-hub`, `trampoline`, `splits`, `arrivals`, `repeats`,
`stale-deadlines`, `fallbacks`, `old-disks` and `seed-hub`. The tests that join real switches by model channels stay in `htlcswitch`, since they cover all five.
