package restore

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// A keysend, or a payment to an address or an offer, has only its key to tell its retry from a new payment. A restored node has
// forgotten keys, so it takes none that comes without a history until it is told that the retries from before the restore have ended.

// retries is what a review knows of those.
type retries uint8

const (
	// byReview: they are awaited if the restore that began the review is certain.
	byReview retries = iota
	retriesAwaited
	retriesEnded
)

// awaitsRetries leaves out a review that a peer's mere word has begun, and a wallet from its seed, whose app is new too.
func (r *review) awaitsRetries(hub bool) bool {
	if r.Retries != byReview {
		return r.Retries == retriesAwaited
	}
	return r.Rollback != 0 || !r.Halted.IsZero() || r.FromSeed && hub
}

// AwaitsRetries reports whether a key that the shard lacks may be one that a lost state has paid.
func (rv *Reviewer) AwaitsRetries() bool {
	return rv.Forgetful() && rv.review.awaitsRetries(rv.shard.Hub)
}

// EndRetries takes the word that no caller still retries such a key.
func (rv *Reviewer) EndRetries() { rv.setRetries(retriesEnded) }

func (rv *Reviewer) setRetries(to retries) {
	if r := rv.review; r != nil && format.Has(format.AwaitedRetries) {
		r.Retries = to
		rv.env.Put([]byte(keyspace.Review), codec.Marshal(r))
	}
}
