package archive

import (
	"context"
	"encoding/gob"
	"io"
	"net"

	"harborlane.example/spliced/internal/groupkit/forwards"
)

// Serve answers one Ask from another machine of the node. The caller closes conn. A failure shows there as no answer.
func (a *Archive) Serve(ctx context.Context, conn net.Conn) {
	var q forwards.Query
	if gob.NewDecoder(conn).Decode(&q) != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // The asker hangs up once it needs no answer.
		_, _ = io.Copy(io.Discard, conn)
		cancel()
	}()
	if found, err := a.Search(ctx, &q); err == nil {
		_ = gob.NewEncoder(conn).Encode(found)
	}
}

// Decline is Serve for a machine that keeps no history. It says so, since a hang-up could be the network's.
func Decline(conn net.Conn) {
	if gob.NewDecoder(conn).Decode(new(forwards.Query)) == nil {
		_ = gob.NewEncoder(conn).Encode(&forwards.Found{Off: true})
	}
}

// Ask searches the archive at the other end of a connection, and closes that.
func Ask(ctx context.Context, conn net.Conn, q *forwards.Query) (*forwards.Found, error) {
	found := new(forwards.Found)
	return found, exchange(ctx, conn, q, found)
}

func exchange(ctx context.Context, conn net.Conn, question, answer any) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := gob.NewEncoder(conn).Encode(question); err != nil {
		return err
	}
	return gob.NewDecoder(conn).Decode(answer)
}
