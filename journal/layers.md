# The layout shows the layers

`internal/` had 44 folders side by side. `groups` held both the shard and what lies beneath it, such as `groups/slot`, so its imports seemed to run both ways, and only a table in the manual gave the order.

The import graph itself had no cycle of layers. Sorting the packages by their depth in it gave fourteen layers, and no line of logic had to change. Two packages needed a new home to fit:
`claim` and `sweep` left `onchain`, because the tower uses them and a channel uses the tower's messages.

| Option | Why or why not |
| --- | --- |
| Keep the flat list, and have `depguard` hold the order | It needs a rule for each package, and a reader still sees 44 folders |
| Move only `groups`' lower half, and leave `channel`, `lnwire` and the other familiar names on top | Outside scripts that patch the source would keep working, but over 25 folders would remain |
| **One folder for each layer** | Chosen. One rule for each layer holds it |

Older entries of this journal, and their patches, use the old paths. This is the whole move, under `internal/`:

| From | To |
| --- | --- |
| `backup` | `cluster/backup` |
| `bip21` | `bolt/bip21` |
| `bolt3` | `bolt/bolt3` |
| `books` | `app/books` |
| `breach` | `protocol/breach` |
| `channel` | `protocol/channel` |
| `codec` | `base/codec` |
| `curve` | `crypto/curve` |
| `destination` | `network/destination` |
| `feebump` | `money/feebump` |
| `format` | `base/format` |
| `forwards` | `groupkit/forwards` |
| `groups/blockcursor` | `groupkit/blockcursor` |
| `groups/feed` | `groupkit/feed` |
| `groups/group` | `contract/group` |
| `groups/halt` | `groupkit/halt` |
| `groups/keyspace` | `contract/keyspace` |
| `groups/letters` | `protocol/letters` |
| `groups/mail` | `groupkit/mail` |
| `groups/move` | `groupkit/move` |
| `groups/quarantine` | `groupkit/quarantine` |
| `groups/refusal` | `groupkit/refusal` |
| `groups/slot` | `contract/slot` |
| `groups/split` | `groupkit/split` |
| `groups/tokens` | `groups/control/tokens` |
| `groups/upgrade` | `groupkit/upgrade` |
| `groups/webhooks` | `groups/control/webhooks` |
| `hashes` | `crypto/hashes` |
| `htlc` | `contract/htlc` |
| `htlcswitch` | `protocol/htlcswitch` |
| `invoice` | `bolt/invoice` |
| `keeper/cli` | `app/splicekeeper/cli` |
| `keeper/events` | `app/splicekeeper/events` |
| `keys` | `bolt/keys` |
| `ledger` | `money/ledger` |
| `ln` | `base/ln` |
| `lnurl` | `network/lnurl` |
| `lnwire` | `bolt/lnwire` |
| `lsps` | `bolt/lsps` |
| `meter` | `contract/meter` |
| `migrate` | `contract/migrate` |
| `noise` | `bolt/noise` |
| `onchain` | `protocol/onchain` |
| `onchain/claim` | `money/claim` |
| `onchain/sweep` | `money/sweep` |
| `onion` | `bolt/onion` |
| `op` | `contract/op` |
| `payer` | `protocol/payer` |
| `peer` | `network/peer` |
| `recovery` | `money/recovery` |
| `recovery/channels` | `groups/recovery/channels` |
| `risk` | `money/risk` |
| `settlement` | `protocol/settlement` |
| `sharedtest` | `lab/sharedtest` |
| `shipping` | `keeper/shipping` |
| `signmessage` | `bolt/signmessage` |
| `splice` | `protocol/splice` |
| `stray` | `protocol/stray` |
| `treasury` | `money/treasury` |
| `wallet` | `protocol/wallet` |
