package restore

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// A keysend, a withdrawal, or a payment to an address or an offer, may have only its key to tell its retry from a new payment. A restored or overridden node may have
// forgotten keys, so it takes none that comes without a history until it is told that the retries from before the restore have ended.

// AwaitsRetries reports whether a key that the shard lacks may be one that a lost state has paid.
func (rv *Reviewer) AwaitsRetries() bool {
	return rv.restoreAwaitsRetries() || rv.override.AwaitsRetries(rv.env)
}

func (rv *Reviewer) restoreAwaitsRetries() bool { return rv.Forgetful() && rv.review.AwaitsRetries }

// EndRetries takes the word that no caller still retries such a key.
func (rv *Reviewer) EndRetries() {
	rv.awaitRetries(false)
	rv.override.EndRetries(rv.env)
}

// awaitRetries is for a restore that is certain, and not for a review that a peer's mere word has begun.
func (rv *Reviewer) awaitRetries(awaits bool) {
	if r := rv.review; r != nil && format.Has(format.AwaitedRetries) {
		r.AwaitsRetries = awaits
		rv.env.Put([]byte(keyspace.Review), codec.Marshal(r))
	}
}
