package rig

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"
	"weak"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3/bolt3test"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/network/peer"
)

// Packet is a message as it left a node's gate.
type Packet struct {
	From, To *Node
	Message  lnwire.Message
	At       time.Time
}

func (p *Packet) String() string {
	switch m := p.Message.(type) {
	case *lnwire.Warning:
		return fmt.Sprintf("%s:%v(%s)", p.From.Name, m.Type(), m.Data)
	case *lnwire.Error:
		return fmt.Sprintf("%s:%v(%s)", p.From.Name, m.Type(), m.Data)
	case *lnwire.TxAbort:
		return fmt.Sprintf("%s:%v(%s)", p.From.Name, m.Type(), m.Data)
	case *lnwire.AttemptAbort:
		return fmt.Sprintf("%s:%v(%s)", p.From.Name, m.Type(), m.Reason)
	case *lnwire.RollEnd:
		return fmt.Sprintf("%s:%v(%s)", p.From.Name, m.Type(), m.Reason)
	}
	return fmt.Sprintf("%s:%v", p.From.Name, p.Message.Type())
}

// Wire is the path between two nodes. It carries one connection at a time, and never redials by itself.
type Wire struct {
	// Delay is how long a message takes each way.
	Delay time.Duration
	// Quiet takes away the keep-alive pings, so that a node knows of its peer only what crosses the Wire.
	Quiet bool
	// Probes counts the pings that the nodes have asked for.
	Probes int
	// Sent lists what the nodes have sent, lost messages too. A test may empty it.
	Sent []*Packet

	world *World
	lanes [2]*Lane
	used  bool
}

// Lane is one direction of a Wire.
type Lane struct {
	// Rewrite, if set, replaces each message as it is delivered. It may change the one that it is given.
	Rewrite func(lnwire.Message) []lnwire.Message

	wire     *Wire
	from, to *Node
	back     *Lane
	link     *link
	queue    []*Packet
	holdAt   func(lnwire.Message) bool
	// sealed lists the channels whose close the sender has signed, as far as its disk can know.
	sealed []ln.ChannelID
}

// link is a node's handle on one connection.
type link struct {
	lane   *Lane
	closed bool
	heard  time.Time
	probed bool
	// first says that it is the Wire's first connection.
	first bool
}

func (l *link) Peer() ln.NodeID { return l.lane.to.ID }
func (l *link) Close()          { l.closed = true }

// Init hides from a node the features that it plays at lacking, where it would otherwise use them on the peer's word.
func (l *link) Init() *lnwire.Init {
	init := l.lane.to.init()
	for _, feature := range []lnwire.Feature{lnwire.Allowances, lnwire.ClaimWindow, lnwire.FixedKeys, lnwire.TowerKeys, lnwire.SmallReserve, lnwire.DelayedRefunds} {
		if !l.lane.from.Features.Has(feature) {
			init.Features = init.Features.Without(feature)
		}
	}
	if keys := bolt3test.Keys(); keys == bolt3test.Derived || keys == bolt3test.Moved && l.first {
		init.Features = init.Features.Without(lnwire.FixedKeys)
	}
	return init
}

func (l *link) Silence() time.Duration {
	if x := l.lane.wire; x.Quiet {
		return x.world.Now().Sub(l.heard)
	}
	return 0
}

func (l *link) RoundTrip() time.Duration { return 2 * l.lane.wire.Delay }

func (l *link) Probe() {
	l.probed = true
	l.lane.wire.Probes++
	if l.lane.link == l {
		l.lane.Inject(&lnwire.Ping{})
	}
}

func (l *link) Send(messages ...lnwire.Message) {
	lane := l.lane
	for _, m := range messages {
		lane.from.checkLeaving(lane.to, m)
		lane.checkSealed(m)
		if lane.link == l && !l.closed {
			p := lane.packet(m)
			lane.queue, lane.wire.Sent = append(lane.queue, p), append(lane.wire.Sent, p)
		}
	}
}

// Connect returns the Wire between two nodes, connected.
func (w *World) Connect(a, b *Node) *Wire {
	x := a.wires[b.ID]
	if x == nil {
		x = &Wire{world: w}
		x.lanes = [2]*Lane{{wire: x, from: a, to: b}, {wire: x, from: b, to: a}}
		x.lanes[0].back, x.lanes[1].back = x.lanes[1], x.lanes[0]
		a.wires[b.ID], b.wires[a.ID], w.wires = x, x, append(w.wires, x)
	}
	x.Connect()
	return x
}

// Up reports whether there is a connection that neither node has closed.
func (x *Wire) Up() bool {
	return x.lanes[0].link != nil && !x.lanes[0].link.closed && !x.lanes[1].link.closed
}

// Connect makes a connection unless there is one.
func (x *Wire) Connect() {
	if x.Up() {
		return
	}
	x.Cut()
	for _, lane := range x.lanes {
		lane.link = &link{lane: lane, heard: x.world.Now(), first: !x.used}
		lane.from.ShardOf(lane.to.ID[:]).Submit(&peer.Up{Link: lane.link, Dialled: Machine})
	}
	x.used = true
}

// Cut ends the connection, and loses what is on its way.
func (x *Wire) Cut() {
	for _, lane := range x.lanes {
		if lane.link != nil {
			lane.from.ShardOf(lane.to.ID[:]).Submit(&peer.Down{Link: lane.link})
		}
		lane.link, lane.queue = nil, nil
	}
}

// Reconnect cuts the connection, releases both Lanes, empties Sent and connects again.
func (x *Wire) Reconnect() {
	x.Cut()
	x.lanes[0].Release()
	x.lanes[1].Release()
	x.Sent = nil
	x.Connect()
}

// From returns the Lane on which n sends.
func (x *Wire) From(n *Node) *Lane {
	if x.lanes[0].from == n {
		return x.lanes[0]
	}
	return x.lanes[1]
}

// Recode returns what the receiver of m would decode.
func (w *World) Recode(m lnwire.Message) lnwire.Message {
	data := lnwire.Encode(nil, m)
	decoded, err := lnwire.Decode(data)
	if err != nil || len(data) > lnwire.MaxSize {
		w.T.Fatalf("%v of %d bytes cannot be sent: %v", m.Type(), len(data), err)
	}
	return decoded
}

func (l *Lane) packet(m lnwire.Message) *Packet {
	return &Packet{From: l.from, To: l.to, Message: l.wire.world.Recode(m), At: l.wire.world.Now()}
}

// Hold stops the Lane.
func (l *Lane) Hold() { l.holdAt = func(lnwire.Message) bool { return true } }

// HoldAt stops the Lane when the next message is of that type.
func (l *Lane) HoldAt(t lnwire.Type) {
	l.holdAt = func(m lnwire.Message) bool { return m.Type() == t }
}

// Release ends any hold and any Rewrite.
func (l *Lane) Release() { l.holdAt, l.Rewrite = nil, nil }

// Inject queues messages that the sending node never sent.
func (l *Lane) Inject(messages ...lnwire.Message) {
	for _, m := range messages {
		l.queue = append(l.queue, l.packet(m))
	}
}

// Slip hands messages to the receiver's shard at once, and runs nothing.
func (l *Lane) Slip(messages ...lnwire.Message) { l.deliver(messages) }

// SlipOld is Slip for messages that have waited in the receiver's socket.
func (l *Lane) SlipOld(age time.Duration, messages ...lnwire.Message) {
	l.deliver(messages)
	l.back.link.heard = l.wire.world.Now().Add(-age)
}

// Take removes and returns the messages that are on their way.
func (l *Lane) Take() (messages []lnwire.Message) {
	for _, p := range l.queue {
		messages = append(messages, p.Message)
	}
	l.queue = nil
	return messages
}

// Pass delivers the next n messages in spite of a hold, and runs the World.
func (l *Lane) Pass(n int) {
	w := l.wire.world
	w.T.Helper()
	for range n {
		w.Run()
		if len(l.queue) == 0 {
			w.T.Fatalf("%s has sent nothing more", l.from.Name)
		}
		l.deliver(l.pop())
	}
	w.Run()
}

// due returns when the next message arrives, if one will.
func (l *Lane) due() time.Time {
	if len(l.queue) == 0 || l.holdAt != nil && l.holdAt(l.queue[0].Message) {
		return time.Time{}
	}
	return l.queue[0].At.Add(l.wire.Delay)
}

func (l *Lane) flow() (moved bool) {
	w := l.wire.world
	if l.link == nil {
		return false
	}
	var batch []lnwire.Message
	for first := l.link; (w.Burst || !moved) && !l.due().IsZero() && !l.due().After(w.Now()); {
		moved = true
		if w.BeforeMessage != nil {
			w.BeforeMessage(l.queue[0])
			if l.link != first {
				return true
			}
		}
		if !l.due().IsZero() {
			batch = append(batch, l.pop()...)
		}
	}
	l.deliver(batch)
	if !moved && l.link.closed && l.due().IsZero() {
		l.wire.Cut()
		return true
	}
	return moved
}

func (l *Lane) pop() (messages []lnwire.Message) {
	w := l.wire.world
	m := w.Recode(l.queue[0].Message)
	l.queue = l.queue[1:]
	if l.Rewrite == nil {
		return []lnwire.Message{m}
	}
	for _, m := range l.Rewrite(m) {
		messages = append(messages, w.Recode(m))
	}
	return messages
}

func (l *Lane) deliver(messages []lnwire.Message) {
	to := l.back.link
	if len(messages) == 0 || to.closed {
		return
	}
	// A connection answers pings itself, and passes on nothing that it does not know, or that is only for the graph.
	messages = slices.DeleteFunc(messages, func(m lnwire.Message) bool {
		switch m.(type) {
		case *lnwire.Ping:
			l.back.Inject(&lnwire.Pong{})
		case *lnwire.Pong, *lnwire.Unknown, *lnwire.ChannelAnnouncement, *lnwire.NodeAnnouncement:
		default:
			return false
		}
		return true
	})
	if len(messages) > 0 || to.probed {
		l.to.ShardOf(l.from.ID[:]).Submit(&peer.Received{Link: to, Messages: messages, Done: func() {}})
	}
	to.heard, to.probed = l.wire.world.Now(), false
}

// Suspend cuts a node off as a phone's system does: the connection stays, and nothing crosses it until Resume.
func (x *Wire) Suspend() {
	x.Quiet = true
	for _, lane := range x.lanes {
		lane.Hold()
	}
}

// Resume ends Suspend.
func (x *Wire) Resume() {
	for _, lane := range x.lanes {
		lane.Release()
	}
}

// Edit changes every message of type M on a Lane, after any earlier Edit.
func Edit[M lnwire.Message](l *Lane, edit func(M)) {
	Replace(l, func(m M) []lnwire.Message {
		edit(m)
		return []lnwire.Message{m}
	})
}

// Replace puts other messages, or none, in place of every message of type M on a Lane.
func Replace[M lnwire.Message](l *Lane, replace func(M) []lnwire.Message) {
	earlier := l.Rewrite
	l.Rewrite = func(m lnwire.Message) (out []lnwire.Message) {
		in := []lnwire.Message{m}
		if earlier != nil {
			in = earlier(m)
		}
		for _, m := range in {
			if typed, ok := m.(M); ok {
				out = append(out, replace(typed)...)
			} else {
				out = append(out, m)
			}
		}
		return out
	}
}

// Sent lists the messages of type M that a Lane's node has sent.
func Sent[M lnwire.Message](l *Lane) (messages []M) {
	for _, p := range l.wire.Sent {
		if m, ok := p.Message.(M); ok && p.From == l.from {
			messages = append(messages, m)
		}
	}
	return messages
}

// Last returns the last message of type M that a Lane's node has sent, and fails the test without one.
func Last[M lnwire.Message](l *Lane) (m M) {
	l.wire.world.T.Helper()
	all := Sent[M](l)
	if len(all) == 0 {
		l.wire.world.T.Fatalf("%s has sent no %T", l.from.Name, m)
	}
	return all[len(all)-1]
}

// Names lists what a Lane's node has sent, by the specification's names, without the types in skip.
func (l *Lane) Names(skip ...lnwire.Type) string {
	var names []string
	for _, p := range l.wire.Sent {
		if t := p.Message.Type(); p.From == l.from && !slices.Contains(skip, t) {
			names = append(names, t.String())
		}
	}
	return strings.Join(names, " ")
}

// Said fails the test unless the Lane's node has sent just these messages, and then forgets them.
// It passes over channel_update, peer storage, and the additions to a transaction.
func (l *Lane) Said(names ...string) {
	w := l.wire.world
	w.T.Helper()
	Equal(w, "what "+l.from.Name+" sent", l.Names(lnwire.TypeChannelUpdate, lnwire.TypeTxAddInput, lnwire.TypeTxAddOutput,
		lnwire.TypePeerStorage, lnwire.TypePeerStorageRetrieval), strings.Join(names, " "))
	l.wire.Sent = slices.DeleteFunc(l.wire.Sent, func(p *Packet) bool { return p.From == l.from })
}

// Machine is where every link says that it was dialled.
const Machine = "machine.example:9735"

// Freed returns a test of whether the sender's handle on the present connection has become garbage.
func (l *Lane) Freed() func() bool {
	handle := weak.Make(l.link)
	return func() bool {
		runtime.GC()
		return handle.Value() == nil
	}
}
