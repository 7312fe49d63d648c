# lead: a btcd that is catching up passes for current

**Found** by reading, by the model that tested other nodes.

**How it showed.** Against a server that answers as btcd does, a node that was 10 blocks behind was not blind.

**Cause.** btcd knows of no header past its last block, and reports no initial download.

**Fix** (`chain/btcd.go`). A server that gives no work is asked for its peers. If most of those that it has dialled are 3 blocks ahead, the node is blind. On a chain that keeps a pace the tip must also be overdue.

**A wrong first version** took that height for a header's. One lying peer of the server then set the node's idea of the present to a billion blocks, from which waits are counted. A second reading caught it before it was merged.

**Tests,** which fail without it: `TestABtcdThatIsCatchingUpIsSyncing`, `TestWhatBtcdsPeersClaimMovesNoDeadline`.

**Cost.** One request in 16 polls. The server's peers can blind the node as [its own can](known-25-a-crowd-lies-about-the-height.md). btcd's limited user may not ask, and has only the other evidence.
