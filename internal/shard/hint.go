package shard

import "harborlane.example/spliced/internal/ln"

// ClaimEarly implements htlcswitch.Channels.
func (l *links) ClaimEarly(alias ln.ShortID, id uint64, preimage *ln.Preimage) {
	if e := (*shard)(l).use(alias); e != nil {
		e.ClaimEarly(id, preimage)
	}
}

// Claimed implements htlcswitch.Channels. A channel is kept for as long as an HTLC of it is unanswered.
func (l *links) Claimed(alias ln.ShortID, id uint64) (hash ln.Hash, claimed bool) {
	if e := l.byAlias[alias]; e != nil {
		return e.Claimed(id)
	}
	return hash, true
}
