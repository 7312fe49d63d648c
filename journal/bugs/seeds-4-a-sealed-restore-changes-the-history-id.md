# seeds-4: a sealed restore changes the history id

Found by the simulator, in `TestAKeyThatNamesItsHistoryIsNeverCarriedOutTwice`, at seed 4 of the corner `vaults`. Later changes moved that seed's course away from it.

**How it showed.** A wallet that was restored from a sealed head had lost no request, and yet had a new history id. A key that named the old one was refused as `outcome_unknown`, though it had never begun. Nothing was carried out twice.

**Cause.** The id was drawn and stored when it was first read. Here the first read came while the vault was away, and a read is then answered without it.
The phone was lost before that record reached the vault. The head was rightly sealed, since nothing binding had left, and the new device drew another id.

**Fix.** A wallet with a vault draws its id in the step that begins the history, so a read stores nothing. Holding the answer for the vault would have kept the id from `GetInfo` during an outage.

**What is left.** The step that begins a history can itself miss the vault. That takes a wallet which is upgraded without ever having been asked for its id, or whose history has just ended, and which never reaches its vault again.
Its id then changes, which refuses a key and repeats none.

**Test.** `TestAWalletWithAVaultHasItsHistoryIDBeforeItIsAsked`.

**Cost.** One read of a row in each step of such a wallet's control group. A hub is unchanged.
