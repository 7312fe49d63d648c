package channel

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Commitments rebuilds our commitments from the stored records alone.
func (c *Channel) Commitments() *op.Commitments {
	c.Save()
	return Decode(c.env, c.Alias).commitments()
}

func (c *Channel) commitments() *op.Commitments {
	list := &op.Commitments{Channel: *c.View()}
	for _, f := range c.fundings()[len(c.Retired):] {
		if tx, toLocal := c.commits.Signed(&f.Funding); tx != nil {
			list.Commitments = append(list.Commitments, op.Commitment{Funding: f.OutPoint, FundingOutput: f.TxOut(), Tx: tx, ToLocal: toLocal})
		}
	}
	return list
}

// Inspect returns what a restart on env's store would hold for a channel, or nil if it is closed or unknown.
func Inspect(env *Env, alias ln.ShortID) *op.Commitments {
	c := Decode(env, alias)
	if c == nil || c.Recovers() {
		return nil
	}
	c.forgetSession()
	return c.commitments()
}

// AliasOfKey returns the channel, if any, whose Inspect a write to that key can change.
func AliasOfKey(key []byte) (alias ln.ShortID, ok bool) {
	if key[0] != keyspace.Channels[0] {
		return 0, false
	}
	return ln.ShortID(binary.BigEndian.Uint64(key[1:])), true
}
