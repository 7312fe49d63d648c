# oath-2: a restored hub pays one note to every stranger that has named its funding

**Found by** the model that played a dishonest peer, on the real programs.

**How it showed.** Three strangers each proposed a channel on a customer's funding. After a restore they showed the customer's note, and got 2,079,000 sat.

**Cause.** That of [oath-1](oath-1-a-debt-is-paid-twice.md). And every stale channel counted as the owner of its id, funded or not.

**Fix.** A channel that the peer opened takes a note only once a block has shown its funding with our key. See [What a funding proves](../what-a-funding-proves.md).

**Tests.** `TestARestoredHubPaysANoteToNoStrangerThatHasNamedItsFunding`, with both kinds of seal.

**Cost.** None.
