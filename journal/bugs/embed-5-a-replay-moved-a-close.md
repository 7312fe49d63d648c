# embed-5: a replay moved a close out of a closed period

**Found by** the model that tested embedding.

**How it showed.** A light node moved to a Bitcoin node, and read its last blocks again. A close's row left a period that had ended, and the events said `closing` and `closed` again.

**Cause.** The replay undid the close in the Closer, and the channel passed that on at once.

**Fix.** A final close keeps its status and dates until the node has caught up. Only a close that is then still undone is reported so. An opening keeps its date if its funding is found in the same place.

**Test.** `TestAReplayChangesNoRowOrStatusOfAFinishedClose`.

**Cost.** A deep reorg shows only once the node has read to the tip.
