# manual-2: `spliced connect` silently lifts the limits on theft

**Found by** the model that read the manual against the code. After the admin's `connect`, a peer was outside both limits on strangers for good, and nothing listed it.

**Cause.** The dialer took "the operator named an address" for "the operator trusts this peer with money".

**Fix** (`shard/dialer.go`). Dialling gives no trust. Only a `[[named_peer]]` table does, which `spliced peers` lists and the checklist for production covers. A flag on `connect` would have been a second place to review. A lesser token's `DisconnectPeer` can now take no trust away either.

**Cost.** Peers that were trusted by `connect` are strangers after the upgrade, until the settings name them.

**Test.** `TestANamedPeerIsOutsideTheLimit`.
