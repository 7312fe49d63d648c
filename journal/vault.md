# The vault: the phone's side

## The problem

A lost phone meant a force-close. The user could not pay, and the hub waited two weeks for its money. Two devices with one seed closed each other's channels.
Most of the open bugs under "Losses after a restore" had one cause: nothing outside the disk remembered anything. [The manual](../docs/vault.md) says what was built.

## Designs that were rejected

These were studied before any code was written. Their figures come from a build that only delayed the gate.

| Design | Why not |
| --- | --- |
| Every effect of every node waits for the vault | A phone that waits at each step doubled the median payment, from 330 to 630 ms, and missed the p99. For a hub, one outage of the vault stops all its channels, and it may then not even close them to save its forwards. And a hub that is told to go on without an unreachable vault cannot tell that vault so, which makes a later restore pass for exact. Hubs have replicas, so they keep only their freshness marks there |
| The phone dials its hub through the vault, which forwards a frame once it has the records before it | It hides the round trip, but still raised the p99 from about 630 to 730 and 860 ms. The vault would have to be near the hub, see all traffic's timing, and be exempt from the hub's limits by address. It also makes a third party's store a relay that must never stall |
| Snapshots with a flag: mark `open`, work, upload and seal when quiet | The flag fences nobody. The old phone force-closes, its successor revokes that commitment, and the hub takes the channel. A revocation can also leave while a seal is in flight. The hub's agreement does not fill the gap, since a signed close, a splice, an invoice and a withdrawal change no number in `channel_reestablish`. And a run of a few seconds never finishes a large upload |
| Idempotency keys that must name the node's history | It keeps answers true after any restore that is noticed, but it breaks every program that chooses its own keys, as the manual teaches. A sealed restore forgets no key, so an optional field is enough for the rest |

What is left is the first design for phones only, with one exception: payments may run ahead, and a seal says that none has.

## What was built, and where it departs from the plan

**A wrapper, and not a change to the replica.** The plan put the classes in the replica's gate and shipped its log. `shipping.Shipper` is instead an `Env` around each of the two state machines.
It copies their writes, holds their effects, and lets each into the ordinary gate when it may go. The replica knows nothing of it, so a hub pays only for the argument of `Emit`, and the simulator runs all of it unchanged.
The cost is a journal in the group's own store, which writes each record twice on the phone until it is acknowledged.

**No write is stored or repeated.** The plan stored each write's id before sending it, which is a second flush in every round trip. Here each group's records form a hash chain, and a header names the last of each that the entries hold.
A device that reads the head can then tell whether it is its own, whichever of its writes or earlier runs made it. Each run begins with a random record, so two copies of a directory part at once.
A head that was only read acknowledges nothing, since PostgreSQL can show a commit before its standby has it. The device writes on top of it first.
The progress of the pass is in the header too, so a short run stores none of it and a successor inherits it.

**Detaching restarts nothing.** The plan dropped the held effects and restarted the state machines. It is enough to close the links and refuse changes: little can then be added to what is held, and it is still right when the vault returns.

**The time without a vault is a gap, as if the phone had not run.** Its blocks do not count as the hub's silence, and a grace period follows it. A channel that was not restored still freezes at a deadline, with its commitment at the gate.
A restored one is `Unconfirmed` until the hub agrees: it relies on claim windows, and withholds its commitment as a suspect one does. It is not `Suspect`, which would also put its pending splices and debts in doubt.

**Any copy with a sign of a restore counts 8 revocations,** also if the head is sealed. That is stricter than the plan, costs a moved phone about four payments, and needs no second label. The label of an open restore is
a changed imprint in the claim's own header, so it survives a second restore before the first device has run.

**The hub is dialled after the head has been judged,** and not beside it. A hub keeps only a node's newest link, so an old phone that dialled first would cut off the new one at each start. For the same reason the head is read again whenever a link ends.
A superseded device refuses as `conflict`, since an app repeats `unavailable` for ever.

**Payments are not kept from failing while detached.** A restart never sends a payment that its disk has as unsigned, so a successor could not contradict such a failure.

**Nothing is compressed.** A hub can put bytes of its choice into the same entry as a secret, and the vault sees the length.

## Measurements

`go test ./phone -run TestMeasure -measure-vault -v -parallel 16`, on 4 cores of a host whose load average was 70 to 150 on 32. So the medians mostly count round trips, and the tails are noisy.
The phone runs in the test's process, with a real hub and the embedded vault. Hub, vault and chain server are each 100 ms away, and a link carries 1 MB in each 50 ms. A payment is to or from the hub itself, and there are 200 in each case.

| Payment | No vault: median, p99 | Vault | Round trips added | Uploaded for each |
| --- | --- | --- | --- | --- |
| Paying, after `Leave` | 223, 441 ms | 331, 756 ms | 1 | 11.4 kB |
| Being paid, after `Leave` | 223, 466 ms | 328, 620 ms | 1 | 8.5 kB |
| Paying, one after another | 222, 340 ms | 222, 332 ms | 0 | 7.8 kB |
| Being paid, one after another | 222, 333 ms | 222, 336 ms | 0 | 5.9 kB |

The p99 of 200 is the second worst. From a seal it has up to 3 round trips more, which was not traced. One of them is likely a write that is already in flight.

| The hub's pause, median and worst of 10 | No vault | Vault | Round trips added |
| --- | --- | --- | --- |
| In a settlement, from a seal | 113, 124 ms | 110, 122 ms | 0 |
| A standard splice | 447, 455 ms | 660, 665 ms | 2 |

A settlement's input signatures follow its pause. A standard splice's lie within it, and are binding. The second round trip is probably a write that is in flight by then.

| History | Downloaded | Restore | First payment made, from the start of the restore |
| --- | --- | --- | --- |
| 10 payments | 31 to 80 kB | 0.56 to 0.61 s | 2.04 to 2.12 s |
| 20,000 payments | 41.5 MB | 5.4 to 5.5 s | 6.9 to 7.0 s |

That missed the aim of 5 s, because each page of 1 MB took a round trip. A restore now asks for 8 ranges of entries at once, on one pipelined connection, so the vault still holds one answer at a time.
Larger pages would have cost the vault that memory for each reader, and a slow link its progress.

| 20,000 payments | Downloaded | Restore | First payment made |
| --- | --- | --- | --- |
| One page at a time | 66.8 MB | 8.3 s | 9.7 to 9.8 s |
| Eight | 40.3 MB | 2.8 to 2.9 s | 4.2 to 4.4 s |
| Eight | 50.1 MB | 3.3 to 3.5 s | 4.8 to 5.0 s |

Each row is three restores of one wallet, and the bytes depend on where its pass stood. The pages now come at the 20 MB/s that the test's link carries, and the phone's own work is about 0.4 s.
So a state of over about 52 MB still misses the aim, and on a mobile link only the bytes matter: 17 s for 41.5 MB at 20 Mbit/s.
A restore reads between one and two passes, each with as many bytes of records as of rows. Faster passes would halve that at most, and raise every payment's upload.

## Can the checks fail?

The corner `vaults` reads the vault as a new device would, after each write, and holds each effect against that. Each rule was removed in turn.

| Rule removed | Seeds that failed | Test of the package that failed |
| --- | --- | --- |
| Binding effects wait | 12 of 12 | Yes |
| Input signatures are binding | 11 of 12 | Yes |
| Answers are binding | 12 of 12 | Yes |
| Our commitment's broadcast is binding | 8 of 12 | |
| The wallet's broadcasts are binding | 7 of 12 | |
| Nothing runs ahead of a sealed head | 12 of 12 | Yes |
| Nor of a seal in flight | 1 of 12 | Yes |
| A seal holds every record that an effect has passed | 1 of 12 | Yes |
| The window | 3 of 60 | Yes |
| A foreign head supersedes | 10 of 12 | Yes |
| A vault that has lost entries is sent all rows | 1 of 12 | Yes |
| 8 revocations after an open restore | 14 of 60 | |
| Claims do not wait | `TestADetachedPhonePunishes` | |
| Only flushed records are shipped | None of 12 | Yes |
| A new link waits for a fresh write | None of 12, since the check before a dial hides it | Yes |
| A run's first record is random | None of 12, since the corner's copies are old ones | Yes |

The rule of 8 revocations first passed with the rule removed. It matters only against a lying hub, and the corner has none that lies in that way. So the check now states the rule itself.

## What the runs found

- **A call hung on a superseded device.** Its payment was under way, and would end on the other. It is now answered `outcome_unknown`.
- **The old phone claimed a payment that the new one had as open.** It had accepted the payment after its last write, the channel closed, and claims are free. So "free" hid a binding act: the first showing of a preimage.
  Holding such claims while merely detached would let a silent vault cost a payment. So only a device that knows itself superseded drops them, and a successor that sees such a claim makes the invoice `unknown`.
- **A rollback could supersede the rightful device.** I first took that for a limit, and had the corner avoid it. A tester then made it a loss: the replaced phone took a rolled-back head for proof that it was alone, and published a revoked commitment (tvault-1).
  Now such a head makes every channel `Unconfirmed` before the phone writes on it, and the service turns away a writer that has not seen the rollback. A claim lists its ancestors, and never gives way to one (tvault-2).
  A generation number would be smaller, but would let an old phone take over from an unrelated one that had enrolled afresh.
- **A lying vault needed no hub.** It served an old state, and was silent for two blocks, which the phone counted against the hub that it was not allowed to dial (tvault-5). And the count of 8 revocations does not bound a rollback, so that state can only be closed (tvault-6).
- **Those fixes had two holes of their own.** A restore's sign lay only in the claim, so a wallet that left its vault before its first start lost it (tboth-2). The restore now writes `Unconfirmed` into the rows.
  And a rollback withheld a commitment that was already in the mempool, which then got no CPFP (tboth-5). `Published` could not tell, since it is true of a broadcast that still waits for the vault. The journal can, so only those that the vault had not acknowledged are recalled.
  That bred a [third hole](bugs/rollback-1-two-phones-after-a-vaults-rollback.md), so a claim now writes over only those records of an ancestor that it has inherited.
- **The old wallet's freshness mark proved its successor stale**, if it ran on beside it on one host (tboth-4). A directory from a vault now stores a random name for a mark of its own, as if it were on another host.
- Reading the code found two more. A suspension counted as the vault's silence. And a contained panic restarts one group in a running process, which would have shipped its records twice.

A first sweep of 400 seeds had 5 failures. Three were the corner's own mistakes about rollbacks and refusals, and one its reading of a commitment after an open restore. The fifth needs no vault: a clock jump in a standard splice
made the hub fail its own request, for a reason that the simulator does not list. The next 500 had 2 failures, the claim above and another rollback past a claim.

## Not done

The vault is not a fault in the other corners, so no thief meets a phone that has one. Old devices that outlive a rollback, and a vault that lies to a restore, are in [a corner of their own](bugs/rollback-1-two-phones-after-a-vaults-rollback.md#the-simulators-corner-rollbacks), which has no other fault.
A second move with `AcceptRisk` forgets a first vault that has not been told yet. An old phone under steady load can keep a restore `busy`.
A wallet at its quota stops paying, and cannot prune until it has left the vault. It gets an alarm at half.
