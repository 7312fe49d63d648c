# checks-1, checks-2 and checks-8: the simulator excused restored nodes

**Found by** the model that listed what was known to be wrong with 0.4.0.

| Gap | What got through | The rule now |
| --- | --- | --- |
| checks-1 | A restored node's wallet, export and statuses were not checked | Its coins and its export are, and both ends' statuses are held to where the money went (`checkAfterRestore`) |
| checks-2 | A restored hub could lose any forward on a channel or a splice that was younger than its backup, and any relay that was settled off chain | Only a peer that is not spliced, has vanished or has lost its own disk excuses that |
| checks-8 | The count of money had only a floor, and allowed any fee | `exact.go` holds each close's outputs to the wire, each claim's fee to the market, and the wallets to the chain |

**Test.** `TestTheExactCountCanFail`. The stricter rules found no bug in the node.

**Still open.** The simulator never restores a hub from its seed, and no peer cheats a stale one. It still allows the fees of merge-1 (checks-5), and plays an override that loses records in only one corner (checks-10).
It retries no forward whose payee's channel is closing, and gives no invoice two payers (checks-6). `TestARestoredHubCollectsFromExactlyThePayerThatPaid` plays those around a restore, but with no other fault.
Of checks-9, `succeeded` beside an `unknown` invoice still passes if one end is not spliced or has vanished.
