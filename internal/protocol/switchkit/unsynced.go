package switchkit

import (
	"cmp"

	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
)

// A shard that cannot see the chain cannot tell whether an HTLC has expired, or its channel has closed. Each
// shard that a new one passes asks for itself, since they may run on different machines. Those in flight go on.

// UnsyncedFailure is what the payer's node reports as retryable.
var UnsyncedFailure = onion.Failure{Code: onion.TemporaryNodeFailure}

func (s *Shard) Unsynced() *op.Error {
	if reason := s.Channels.ChainUnsynced(); reason != "" {
		return op.Errorf(op.Unavailable, "the node cannot see the chain: %s", reason)
	}
	return nil
}

// Unable says why no payment may begin here. A machine that is short of disk space, too, only finishes those that it has.
func (s *Shard) Unable() *op.Error { return cmp.Or(s.NoRoom(), s.Unsynced()) }

// NoRoom refuses what would add rows to a disk whose last space is kept for the payments under way.
func (s *Shard) NoRoom() *op.Error {
	if s.ShortOfSpace != nil && s.ShortOfSpace() {
		return op.Errorf(op.Unavailable, "the node's disk is nearly full")
	}
	return nil
}
