# Leads before 0.7.0: what was seen once, or only read

The models that tested the fixes of 0.6.0's bugs left these. None has a script or an expected failure, and none has been mended.

| Lead | Evidence |
| --- | --- |
| idle-log: a recycled segment and the spare keep their longest size, since `wal.retire` does not truncate. A hub with 1,000 MiB free refused payments for 140 s, until a restart freed about 300 MiB | One run |
| tower-ballast: a tower has no ballast, so it does not start on a full disk | Reported with no script |
| Damage in the history of forwards does not move `spliced_damage_found_total` | Reported with no script |
| `drain --abandon-forwards` before `finalize` is kept only in the memory of the machine that was asked | Read |
| An override in a mixed cluster that loses records ends in a peer's proof, which finalizes at once and stops every machine of 0.6.0 | Read |
| `cluster override` prints "New keys need a history" before `finalize`, where that wait is off | Seen |
| After an override, a `PayInvoice` with no key says `invalid` of an expired invoice that the lost records paid | Seen |
| A failover of PostgreSQL in a front's first 5 s declares a needless rollback | Read |
| `data/records.damaged` keeps its ballast, which no later start frees | Read |
| A vault or a tower on its own store gets the scrubber's advice to close its channels | Read |
| The hub does not replace an overdue standard splice of its own, so payments behind it come by new channels after 36 blocks | One run |
| A member can keep a purchase of capacity queued at an old price. It is carried out only while that price covers the hub's fee | Read |
| An invoice with two hints whose room has gone waits 90 s for each, if its payee never wakes | Read |
| A wallet's reply to an onion message makes do with a route that is up to a minute old | Read |
| The rest of [roll-25](roll-25-refusals-for-missing-inputs.md): six failed payments in `pockets.toml`, a restart of 8.8 s against 5.5, a wake that was raised three times, a payment that Core Lightning refused, and a failure in package `replica` whose log was deleted | One run each |
