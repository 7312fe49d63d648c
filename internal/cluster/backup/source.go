package backup

import (
	"context"
	"errors"
	"net"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/store"
)

// The machine that takes a backup has this exchange with each machine that leads a group, itself included:
//
//  1. An empty frame has the source take its replica.Snapshot. It answers with a manifest.
//  2. Once all have answered, another has it resume. It answers with a second manifest, in case it now objects.
//  3. The source sends the records of each group in its manifest, with an empty frame after each group.

// pauseLimit is the longest that an attempt holds up payments. It is shorter than an election's timeout.
const pauseLimit = 200 * time.Millisecond

type manifest struct {
	Groups []replica.Origin `cbor:"1,keyasint,omitempty"`
	// Objection says why this attempt is no good.
	Objection string `cbor:"2,keyasint,omitzero"`
}

// Serve is the source's end of the exchange. It ends with ctx.
func (n Node) Serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := readFrame(conn); err != nil {
		return
	}
	objection := n.Host.WithSnapshot(n.Tenant, pauseLimit, func(s *replica.Snapshot) error {
		err := n.agree(conn, s)
		if err == nil {
			sendRows(conn, s)
		}
		return err
	})
	if objection != nil {
		_ = writeFrame(conn, codec.Marshal(manifest{Objection: objection.Error()})) // If that fails, the other end sees it.
	}
}

// agree takes a source through the first two steps.
func (n Node) agree(conn net.Conn, s *replica.Snapshot) error {
	var m manifest
	for _, g := range s.Groups {
		m.Groups = append(m.Groups, g.Origin)
	}
	if err := writeFrame(conn, codec.Marshal(m)); err != nil {
		return err
	}
	if _, err := readFrame(conn); err != nil {
		return err
	}
	if !s.Resume() {
		return errors.New("the machines did not all take their snapshots in time")
	}
	for _, g := range s.Groups {
		if err := n.checkSteady(g.Rows); err != nil {
			return err
		}
	}
	return writeFrame(conn, codec.Marshal(m))
}

func (n Node) checkSteady(rows *store.Pinned) (err error) {
	defer codec.CatchUnreadable(&err)
	if n.Switching(rows) {
		return errors.New("slots are being handed from one group to another")
	}
	return nil
}

// sendRows breaks off at any failure, which the other end takes for one.
func sendRows(conn net.Conn, s *replica.Snapshot) {
	for _, g := range s.Groups {
		for more := true; more; {
			record, err := g.Rows.Read(recordBytes)
			if err != nil || writeFrame(conn, record) != nil {
				return
			}
			more = record != nil
		}
	}
}
