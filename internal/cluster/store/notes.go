package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// A note is what this machine alone knows about its copy of a group. It is no row, so no snapshot or digest has it. It lies among the
// marks, which outlast damage.
type noteKind byte

const (
	gapNote      noteKind = 'g'
	outvotedNote noteKind = 'o'
)

func (s space) noteKey(kind noteKind) []byte {
	return binary.BigEndian.AppendUint64([]byte{'l', byte(kind)}, s.id)
}

// Outvoted reports whether a majority of the group's replicas had other rows when they were last compared.
func (g *Group) Outvoted() bool { return g.outvoted }

// SetOutvoted is durable once commit has run, in the same queue as the group's checkpoints.
func (g *Group) SetOutvoted(outvoted bool) (commit func() error) {
	g.outvoted = outvoted
	db, key := g.db, g.noteKey(outvotedNote)
	var note []byte
	if outvoted {
		note = []byte{1}
	}
	return func() error {
		if err := db.write(func(b *pebble.Batch) error { return db.setMark(b, key, note) }); err != nil {
			return err
		}
		return db.Sync()
	}
}
