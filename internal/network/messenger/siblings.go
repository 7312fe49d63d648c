package messenger

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

const (
	// outboxSize is how many messages may wait for one machine.
	outboxSize = 128
	// siblingTimeout ends a connection that takes no more.
	siblingTimeout = 5 * time.Second
	// A frame is the id of the peer, or our own for a reply that the machine waits for, and then a message after its length.
	// A frame with an id of zeros is the label of the next.
	frameHeader = len(ln.NodeID{}) + 2
)

// Cluster is what a machine knows of its node's others.
type Cluster struct {
	Self int
	// MachineOf returns the one that leads a peer's shard, and so has any link to it.
	MachineOf func(ln.NodeID) (machine int, known bool)
	// NamesSenders reports whether all the machines read labels.
	NamesSenders func() bool
	Side         Side
}

// Side connects the machines, apart from the links that carry Raft. A mesh.Side implements it.
type Side interface {
	Others() []int
	Dial(ctx context.Context, machine int) (net.Conn, error)
	Handle(serve func(net.Conn))
}

// label has the rest of a parcel.
type label struct {
	Sender ln.NodeID
	Class  uint8
	Order  ln.ShortID
}

func (m *Messenger) sendToMachine(machine int, p parcel) error {
	outbox := m.outboxFor(machine)
	if outbox == nil {
		return ErrNoRoute
	}
	var frames []byte
	if m.cfg.Cluster.NamesSenders() {
		text, _ := binary.Append(nil, binary.BigEndian, label{p.from.peer, p.from.class, p.order}) // its size is fixed
		frames = appendFrame(frames, ln.NodeID{}, text)
	}
	if !offer(outbox, appendFrame(frames, p.to, lnwire.Encode(nil, p.message))) {
		return ErrCrowded
	}
	return nil
}

func appendFrame(frames []byte, to ln.NodeID, data []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(frames, to[:]...), uint16(len(data))), data...)
}

// outboxFor returns nil for this machine, and for a number that names none.
func (m *Messenger) outboxFor(machine int) chan []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.outboxes[machine] == nil && m.ctx.Err() == nil && machine != m.cfg.Cluster.Self && slices.Contains(m.cfg.Cluster.Side.Others(), machine) {
		outbox := make(chan []byte, outboxSize)
		m.outboxes[machine] = outbox
		m.running.Go(func() {
			for m.ctx.Err() == nil {
				m.drain(machine, outbox)
			}
		})
	}
	return m.outboxes[machine]
}

// drain dials for the first frame, and writes frames until the connection ends. If the machine is away, it drops those that wait.
func (m *Messenger) drain(machine int, outbox <-chan []byte) {
	frame, live := next(m.ctx, outbox)
	if !live {
		return
	}
	conn, err := m.cfg.Cluster.Side.Dial(m.ctx, machine)
	if err != nil {
		for len(outbox) > 0 {
			<-outbox
		}
		return
	}
	ctx, end := context.WithCancel(m.ctx)
	defer end()
	context.AfterFunc(ctx, func() { conn.Close() })
	// The machine writes nothing. Reading notices that it has stopped, before a message is lost to find that out.
	m.running.Go(func() {
		_, _ = io.Copy(io.Discard, conn)
		end()
	})
	for ; live && conn.SetWriteDeadline(time.Now().Add(siblingTimeout)) == nil; frame, live = next(ctx, outbox) {
		if _, err := conn.Write(frame); err != nil {
			return
		}
	}
}

func next(ctx context.Context, outbox <-chan []byte) (frame []byte, live bool) {
	select {
	case frame = <-outbox:
		return frame, true
	case <-ctx.Done():
		return nil, false
	}
}

// serveSibling passes nothing on to a third machine, so no message can go round while the machines disagree on a leader.
func (m *Messenger) serveSibling(conn net.Conn) {
	defer context.AfterFunc(m.ctx, func() { conn.Close() })()
	unlabelled := label{Class: ourselves}
	for l := unlabelled; ; {
		var header [frameHeader]byte
		if _, err := io.ReadFull(conn, header[:]); err != nil {
			return
		}
		to, data := ln.NodeID(header[:]), make([]byte, binary.BigEndian.Uint16(header[len(ln.NodeID{}):]))
		if _, err := io.ReadFull(conn, data); err != nil {
			return
		}
		switch to {
		case ln.NodeID{}:
			if _, err := binary.Decode(data, binary.BigEndian, &l); err != nil {
				return
			}
			continue
		case m.self:
			m.classes[ourselves].push(inbound{us, data})
		default:
			decoded, _ := lnwire.Decode(data)
			message, ok := decoded.(*lnwire.OnionMessage)
			if !ok {
				return
			}
			m.countLoss(m.deliver(parcel{from: sender{l.Sender, l.Class}, to: to, order: l.Order, message: message}))
		}
		l = unlabelled
	}
}
