package shard

import (
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/letters"
)

var proposedKey = []byte(keyspace.Proposed)

func init() { keyspace.Declare(keyspace.Proposed, keyspace.Bytes("a flag")) }

// proposals tells the control group when a change of leader may have lost channels that we were opening. They are
// not stored until the peer has signed, so it would otherwise wait out its timeout for them.
type proposals struct{ *host }

func (s proposals) start() {
	if s.env.Get(proposedKey) != nil {
		s.env.Delete(proposedKey)
		s.tell(&letters.ProposalsLost{Slots: s.slots.Mine()})
	}
}

func (s proposals) note() { s.env.Put(proposedKey, []byte{1}) }
