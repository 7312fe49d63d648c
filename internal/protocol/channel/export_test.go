package channel

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/crypto/curve"
)

// PretendPeerCoinsAreScripts makes those of an open standard splice P2WSH, which no wallet of ours has.
func (c *Channel) PretendPeerCoinsAreScripts() {
	for _, k := range c.Splicer.Record().Candidates {
		for i, in := range k.Standard.Inputs {
			if !in.Ours && !in.Shared {
				k.Standard.Inputs[i].Spends.PkScript = bolt3.ScriptOutput([]byte{1})
			}
		}
	}
}

// CancelAsInFormat7 leaves a half-signed splice-in whose coins are on their way back as 0.4.0 stored a cancelled one: with no request.
func (c *Channel) CancelAsInFormat7() {
	record := c.Splicer.Record()
	for _, k := range record.Candidates {
		k.Request = 0
	}
	c.Splicer.Decode(codec.Marshal(record))
	c.Splicer.Request = nil
}

// Copies decodes a channel many times, each on a connection like its own, for an Env that saves to another store.
func Copies(c *Channel, n int, to group.Store) (env *Env, copies []*Channel, conns []*Conn) {
	env = new(*c.env)
	env.Curve = curve.NewBatch()
	for range n {
		next, conn := Decode(env, c.Alias), &Conn{Init: c.session.conn.Init, Link: c.session.conn.Link}
		Resume(next, Suspend(c))
		next.Connect(conn)
		copies, conns = append(copies, next), append(conns, conn)
	}
	env.Store = to
	return env, copies, conns
}
