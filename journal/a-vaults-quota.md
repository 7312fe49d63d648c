# Living within a vault's quota

## The problem

A wallet's entries are freed only when a pass over all its rows ends. In 0.6.0 a pass kept pace with the records, so the entries took two to four times the rows. A wallet that met its quota in the midst of a pass could never end it ([roll-5](bugs/roll-5-a-wallet-at-its-quota.md)).
A restore had a limit of its own, of which the phone knew nothing ([sealed-2](bugs/sealed-2-a-protected-wallet-is-too-large-to-restore.md)).

## The bound

Each row is in the last whole pass, or in a record since. So the rows take at most U, the entries' bytes less the slices of the pass under way. If that pass is finished now, the entries peak at 2U. The header counts those slices, so short runs and successors know U without reading a row.

| U is over | The wallet |
| --- | --- |
| 3/8 of the quota | Sends slices without waiting for records, if that frees 1/32 of the quota or follows a pruning |
| 7/16 | Refuses invoices and payments. The last eighth of the quota is for what is under way |
| 15/16 of what a restore holds | Is not `protected` |

The quota counts as at most twice what a restore holds, so the second comes before the third.

## Options

| Option | Why not |
| --- | --- |
| The vault takes one further pass over the quota | It cannot tell a pass from anything else, so every quota would double. It does nothing at a vault of 0.6.0 |
| Drop the old entries whenever a write is refused | A vault that is restarted without its `--quota-mib` would have all large wallets delete their only copy. It is kept for a wallet that is stuck at its quota, at the user's pruning |
| Write a restore's rows to disk as they come | `ReadVault` has no directory yet, and a temporary one would hold the keys' secrets in the clear |

These were reasoned about, and not built.

## A wrong guess

The alarm first stayed at half of the quota in entries. A hurried pass crosses that line and falls back within moments, so a script that saw the alarm could not find it again. It now goes by the size of the last pass, which falls only with a pruning.

## What it costs

With a quota of 1 MiB, a wallet made 117 invoices with long descriptions, where 0.6.0 made about 150 and was then stuck. A wallet whose rows take under an eighth of its quota, which is 32 MiB by default, is never hurried.
