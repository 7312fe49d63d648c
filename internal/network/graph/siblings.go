package graph

import (
	"context"
	"net"
	"time"

	"harborlane.example/spliced/internal/network/route"
)

const (
	// pollEvery is the time between a machine's requests to each other one, and copyRate the bytes a second at which it catches up.
	pollEvery = 250 * time.Millisecond
	copyRate  = 8_000_000
	// siblingTimeout ends a connection on which a request or its answer has not come.
	siblingTimeout = 10 * time.Second
	redialEvery    = time.Second
)

// Siblings connects a node's machines, apart from the links that carry Raft.
type Siblings interface {
	// Others lists the machines.
	Others() []int
	Dial(ctx context.Context, machine int) (net.Conn, error)
	// Handle has serve called with each connection that another machine dials. It is closed when serve returns.
	Handle(serve func(net.Conn))
}

// position says how much of another machine's news this one has. A machine answers a position with news.
type position struct {
	// Asker and Source name the two processes. If Source has restarted, the rest counts as zero.
	Asker   origin `cbor:"1,keyasint,omitzero"`
	Source  origin `cbor:"2,keyasint,omitzero"`
	Records cursor `cbor:"3,keyasint,omitzero"`
	Results cursor `cbor:"4,keyasint,omitzero"`
}

// news includes the records and rooms that the machine has from others, so they go round a link that is cut.
type news struct {
	Next    position       `cbor:"1,keyasint,omitzero"`
	Records []record       `cbor:"2,keyasint,omitzero"`
	More    bool           `cbor:"3,keyasint,omitzero"`
	Synced  bool           `cbor:"4,keyasint,omitzero"`
	Rooms   []room         `cbor:"5,keyasint,omitzero"`
	Results []route.Result `cbor:"6,keyasint,omitzero"`
}

// sharing is one process's exchange with the node's other machines. They trust each other, and verify nothing again.
type sharing struct {
	*Graph
	self origin
}

func (g *Graph) share() {
	s := sharing{g, newOrigin()}
	g.cfg.Siblings.Handle(s.answer)
	followed := map[int]bool{}
	for live := true; live; live = sleep(g.ctx, redialEvery) {
		for _, machine := range g.cfg.Siblings.Others() {
			if !followed[machine] {
				followed[machine] = true
				g.running.Go(func() { s.follow(machine) })
			}
		}
	}
}

func (s sharing) answer(conn net.Conn) {
	defer context.AfterFunc(s.ctx, func() { conn.Close() })()
	for conn.SetDeadline(time.Now().Add(siblingTimeout)) == nil {
		var at position
		if _, err := readFrame(conn, &at); err != nil {
			return
		}
		if at.Source != s.self {
			at = position{Asker: at.Asker, Source: s.self}
		}
		n := news{Next: at, Synced: s.synced.Load(), Rooms: s.router.allRooms()}
		n.Records, n.Next.Records, n.More = s.store.Records(at.Records, at.Asker)
		n.Results, n.Next.Results = s.router.resultsAfter(at.Results)
		if _, err := writeFrame(conn, &n); err != nil {
			return
		}
	}
}

func (s sharing) follow(machine int) {
	at := position{Asker: s.self}
	for live := true; live; live = sleep(s.ctx, redialEvery) {
		err := s.poll(machine, &at)
		s.cfg.Log.Debug("no gossip from a machine", "machine", machine, "error", err) // The mesh warns of one that is away.
	}
}

// poll takes a machine's news until the connection fails.
func (s sharing) poll(machine int, at *position) error {
	conn, err := s.cfg.Siblings.Dial(s.ctx, machine)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(s.ctx, func() { conn.Close() })()
	for {
		if err := conn.SetDeadline(time.Now().Add(siblingTimeout)); err != nil {
			return err
		}
		if _, err := writeFrame(conn, at); err != nil {
			return err
		}
		var n news
		size, err := readFrame(conn, &n)
		if err != nil {
			return err
		}
		s.store.PutAll(n.Records, n.Next.Source)
		s.router.merge(n.Rooms, n.Results)
		*at = n.Next
		pause := pollEvery
		if n.More {
			pause = time.Duration(size) * time.Second / copyRate
		} else if n.Synced {
			s.synced.Store(true)
		}
		if !sleep(s.ctx, pause) {
			return s.ctx.Err()
		}
	}
}
