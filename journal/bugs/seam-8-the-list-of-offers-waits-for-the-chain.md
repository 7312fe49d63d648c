# seam-8: an app's list of offers waited for the chain

Found by the model that tested the lists which 0.6.0's features were not added to.

**How it showed.** On a wallet that was 2,000 blocks behind, `ListOffers` and `ListTokens` ran into their deadline, while the other lists were answered.

**Cause.** What a request is stood in many lists, and `op.Glances` lacked the newer reads.

**Fix.** Each request declares its `op.Effect` once, and a node can send only an `op.Request`, so one that declares none does not compile.
The reader of blocks, the freshness mark, the halt, the vault's door and the answer to a full queue all go by that. Five lists went.

**Test.** `TestEveryListIsAnsweredBeforeAServerIsHeard`.

**Cost.** A wallet that is restored from its vault now also holds back a bump, an order and the cancelling of a splice until its hub has answered, as a halted node already did.
