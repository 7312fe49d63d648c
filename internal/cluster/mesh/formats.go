package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"harborlane.example/spliced/internal/base/format"
)

// One rule makes rolling upgrades safe: a machine takes no message from another whose format is ahead of its own.
// Each connection begins with its sender's format, and announces a rise ahead of any message that could be in the new
// one. The receiver makes the same rise durable before it reads on, or else ends the connection. So nothing in a new
// format reaches a program that cannot read it, or a disk that such a program could still be started on.

// Formats is a machine's place in a rolling upgrade.
type Formats struct {
	// Oldest and Newest are the formats that its program can write.
	Oldest, Newest format.Number
	format.State
}

// ErrObsolete says that the cluster has gone on to a format which this program does not know.
var ErrObsolete = errors.New("the cluster's upgrade has been finalized, so this release can no longer take part; start the newer one on this directory")

// admit decides whether to listen to a machine. If its format is ahead, this one must rise to it first.
func (ours Formats) admit(theirs Formats) error {
	ahead, behind := theirs, ours
	if ours.Current > theirs.Current {
		ahead, behind = ours, theirs
	}
	switch {
	case ours.Current == theirs.Current:
		return nil
	case theirs.Agreed && theirs.Current > ours.Newest:
		return ErrObsolete
	case ahead.Agreed && ahead.Current <= behind.Newest && ours.Oldest <= theirs.Current:
		return nil
	}
	return fmt.Errorf("the other machine runs another release: it is at format %d and can write %d to %d, and this one is at %d and can write %d to %d",
		theirs.Current, theirs.Oldest, theirs.Newest, ours.Current, ours.Oldest, ours.Newest)
}

// Raise has every link announce a format that the cluster has agreed on. It must come after the format is durable
// on this machine, and before anything is encoded in it.
func (m *Mesh) Raise(to format.Number) {
	m.formats.Store(&Formats{m.Formats.Oldest, m.Formats.Newest, format.State{Current: to, Agreed: true}})
}

// meet applies the rule to what a machine has said of itself.
func (m *Mesh) meet(theirs Formats) error {
	ours := m.formats.Load()
	err := ours.admit(theirs)
	if theirs.Current > ours.Current && (err == nil || errors.Is(err, ErrObsolete)) {
		return m.Finalized(theirs.Current)
	}
	return err
}

// meetRise takes a risen frame.
func (m *Mesh) meetRise(in io.Reader) error {
	var theirs Formats
	if err := binary.Read(in, binary.BigEndian, &theirs); err != nil {
		return err
	}
	return m.meet(theirs)
}

// announce writes a risen frame if the format is no longer the one that a connection was told.
func (m *Mesh) announce(conn io.Writer, told *Formats) error {
	now := m.formats.Load()
	if now.Current == told.Current {
		return nil
	}
	*told = *now
	frame, err := binary.Append(binary.AppendUvarint(nil, uint64(risen)), binary.BigEndian, now)
	if err == nil {
		_, err = conn.Write(frame)
	}
	return err
}

var errRisen = errors.New("the cluster's format has risen since the connection began")

// sideConn has no frames in which to announce a rise, so it fails instead, and is dialled again.
type sideConn struct {
	net.Conn
	mesh   *Mesh
	format format.Number
}

func (c sideConn) Write(p []byte) (int, error) {
	if c.mesh.formats.Load().Current != c.format {
		return 0, errRisen
	}
	return c.Conn.Write(p)
}
