# Reading every method

The testers' reports showed seven kinds of wrong answer. Two models then looked for the same kinds wherever the reports had not. The first was cut off before it wrote down what it had read;
its finds are answers-1 to answers-10 in [the bugs](bugs/README.md). This is the second's reading, at 189b09c and after.

| Kind | What must hold |
| --- | --- |
| 1. Codes | A retryable one means that no money has moved, and a final one that a retry would not help |
| 2. Balances | Each satoshi is in one part, and nothing that a peer only claims is in any |
| 3. Rows | Each is right by itself, and dated by its effect. A loss has an alarm. A period that is over does not change |
| 4. Statuses | They go one way, and each subject's events end |
| 5. Broadcasts | What is reported as sent has been taken by the chain server, or the answer says otherwise |
| 6. Addresses | None is given twice |
| 7. Bounds | Fields have lengths, quotas count the real cost, and no secret is shown |

## What was read

All of `internal/api`, `internal/node`, `internal/cli`, `internal/books`, `internal/feed` and `internal/daemon`, and package `phone`. Behind those, the code that answers each call:

| Methods | Followed into | Found |
| --- | --- | --- |
| `GetInfo`, `GetBalance`, `SubscribeEvents` | `op/totals.go`, `channel/view.go`, the feed | Nothing |
| `ExportBooks`, with all 17 kinds of row | `channel/books.go`, `wallet/history.go`, `onchain/outcome.go` | [answers-11](bugs/answers-11-a-lost-payment-raises-no-alarm.md), [12](bugs/answers-12-a-close-row-changes-in-a-closed-period.md), [14](bugs/answers-14-a-withdrawal-to-our-own-address.md) |
| `ConnectPeer`, `DisconnectPeer`, `ListPeers`, `SetForeground` | `shard/peers.go`, `shard/calls.go` | [answers-15](bugs/answers-15-a-lesser-token-has-the-node-dial-without-bound.md) |
| `NewAddress`, `GetWallet`, `Withdraw`, `ListTransactions`, `BumpTransaction` | The wallet's `address.go`, `withdraw.go`, `bump.go` and `relay.go` | Nothing more |
| `OpenChannels`, `ListChannels`, `GetChannel`, `CloseChannel` | `internal/control`, `shard/calls.go` | Nothing |
| `QuoteChannel`, `CreateInvoice`, `SettleInvoice`, `CancelInvoice`, `GetInvoice`, `ListInvoices`, `DecodeInvoice` | `htlcswitch/invoice.go`, `shard/lsps.go` | Nothing |
| `QuotePayment`, `PayInvoice`, `Keysend`, `GetPayment`, `ListPayments`, `PruneHistory` | `htlcswitch/pay.go`, `prune.go` | Nothing |
| `QuoteSplice`, `SpliceIn`, `SpliceOut`, `BuyInbound`, `CancelSplice`, `BumpSplice`, `ListSplices` | `channel/request.go`, `bump.go`, `control/quote.go` | Nothing |
| `RunSettlement`, `BumpSettlement`, `ListSettlements`, `GetSettlement`, `ListSpliceRequests` | The coordinator, its musters and its budget | Nothing |
| `GetCluster`, `AddMachine`, `DrainMachine`, `OverrideRestart` | Only as far as `node/cluster.go` | Nothing |
| Every command, and its exit status | | [links-9](bugs/links-9-a-reader-that-goes-away.md), [answers-13](bugs/answers-13-zero-and-unwritten-answers.md) |
| `WaitCurrent`, `WaitOpen`, `WaitPaid`, `WaitLocked`, `WaitUnneeded`, `Leave` | | Nothing |

## What was run

Reading the export found neither of its two worst faults. A patched rig did: it exported every node after each block, in the tests of closes, books, shards and settlements, and reported any row that went,
changed or came with an old date, and any `loss` with no alarm. The rig's clock stands still between blocks, so the check of dates saw little. After the fixes, only tests of reorgs changed a row.

About 100 variants of a settings file, a seed, a token, a password file and a JSON request were tried, as other editors and people save them. None was misread, and each refused file had its cause named.
A search for repeated code in all that changed since 5e3de31 found no logic twice in the product. In the tests it found repeated set-up, of which one flood of handshakes became a helper.

## Seen, and left as it is

| What | Why |
| --- | --- |
| `PayInvoice` with no key, repeated after a lost answer, is a final `conflict` even while the first is pending | The released manual says so, and the message says which it is. docs/api.md now points to `GetPayment` |
| A `closed` channel is `force_closing` again if fees fall and an output that it had given up is worth claiming | `closed` says that all our money is in the wallet. The export's rows no longer move with it, and docs/closing.md says so |
| A bump that the server refuses is `rejected`, though it may yet be mined | The message says so, and a repeat pays nothing more |
| `BumpSplice` keeps its new fee limit in the request even if the bump then fails | The manual says that it replaces the limit |
| `BumpSettlement` answers before any broadcast | It is an order. The settlement's `transactions` and `reason` say what went out |
| A mined splice that a lost state never locked is entered at its block's time once the channel closes, which may be in a period that is over | It takes an old disk, whose earlier exports are void anyway. Not tried |
