// Package upgrade is the groups' part in finalizing a rolling upgrade. The control group commits the decision. Its
// leader's machine then raises its format, and has each group rewrite its old rows while it serves, the control group last.
package upgrade

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
)

type (
	// Finalize commits the cluster to a format, unless it has a later one. The control group answers with its Status.
	Finalize struct {
		Format format.Number `cbor:"1,keyasint"`
	}
	// Status says how far an upgrade has got.
	Status struct {
		// Pending says that some group may still hold rows of an earlier format.
		Pending bool `cbor:"1,keyasint,omitzero"`
		// Moving says that slots are on their way between groups. Their rows could miss a rewrite.
		Moving bool `cbor:"2,keyasint,omitzero"`
	}
	// Rewrite has any group rewrite one batch of its old rows. It answers with its Progress once they are committed,
	// so the caller sets the pace.
	Rewrite struct{}
	// Progress has the newest format that all of a group's rows are in.
	Progress struct {
		Format format.Number `cbor:"1,keyasint"`
	}
)

// Effect implements op.Request. A single machine rewrites its rows by itself, as it starts.
func (*Finalize) Effect() op.Effect { return op.Tends }

// Effect implements op.Request.
func (*Rewrite) Effect() op.Effect { return op.Tends }

var finalKey = []byte(keyspace.FinalFormat)

func init() {
	keyspace.Declare(keyspace.FinalFormat, new(Finalize))
	codec.Register(codec.Messages{
		70: &Finalize{},
		71: &Status{},
		72: &Rewrite{},
		73: &Progress{},
	})
}

// Advance answers a Rewrite.
func Advance(s group.Store) *Progress {
	migrate.Advance(s)
	return &Progress{Format: migrate.FormatOf(s)}
}

// Control is the control group's part.
type Control struct {
	env      group.Env
	moving   func() bool
	complete func(format.Number)
}

// Open resumes an upgrade that an earlier leader left unfinished. complete, which may be nil and must not block, is
// told of a format that is committed and that the groups have yet to reach. moving is as in Status.
func Open(env group.Env, moving func() bool, complete func(format.Number)) Control {
	c := Control{env, moving, complete}
	c.resume()
	return c
}

func (c Control) final() format.Number {
	if stored := c.env.Get(finalKey); stored != nil {
		return max(format.Active(), codec.Stored[Finalize](stored).Format)
	}
	return format.Active()
}

func (c Control) pending() bool { return migrate.FormatOf(c.env) < c.final() }

// BarsMoves returns why no move of slots may begin, or nil. One could carry old rows into a group that has rewritten its own.
func (c Control) BarsMoves() *op.Error {
	if c.pending() {
		return op.Errorf(op.Busy, "no slots move while an upgrade rewrites the stored data")
	}
	return nil
}

func (c Control) resume() {
	if final := c.final(); c.pending() && c.complete != nil {
		c.env.After(func() { c.complete(final) })
	}
}

// Call answers a call if it is about upgrades, and reports whether it was.
func (c Control) Call(call *group.Call) bool {
	switch r := call.Request.(type) {
	case *Finalize:
		if r.Format > c.final() {
			c.env.Put(finalKey, codec.Marshal(r))
			c.resume()
		}
		call.Reply(&Status{Pending: c.pending(), Moving: c.moving()})
	case *Rewrite:
		call.Reply(Advance(c.env))
	default:
		return false
	}
	return true
}
