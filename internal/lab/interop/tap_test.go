package interop

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
)

// sender is one end of the tapped link.
type sender string

const (
	byHub  sender = "hub"
	byPeer sender = "peer"
)

func (s sender) other() sender { return map[sender]sender{byHub: byPeer, byPeer: byHub}[s] }

// step is a kind of message from one end.
type step struct {
	from sender
	kind lnwire.Type
}

func (s step) String() string { return fmt.Sprint(s.from, "'s ", s.kind) }

// tap sits between the foreign node and one of the hub's machines. It holds both node keys, so it
// can read every message, and cut the link in place of any one.
type tap struct {
	t         *testing.T
	addr      string
	hub, peer *noise.Identity

	mu      sync.Mutex
	door    string
	sockets []net.Conn
	cutAt   *step
	lateAt  *step
	lateBy  time.Duration
	seen    map[step]int
	lines   []string
	// leaks are the messages of our extension that the peer was sent.
	leaks []string
}

func newTap(t *testing.T, hub, peer *noise.Identity) *tap {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &tap{t: t, addr: listener.Addr().String(), hub: hub, peer: peer, seen: map[step]int{}}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go p.serve(socket)
		}
	}()
	t.Cleanup(func() {
		listener.Close()
		p.aim("")
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.leaks) > 0 {
			t.Errorf("a standard peer was sent %v", p.leaks)
		}
		if t.Failed() {
			t.Logf("the link:\n%s", strings.Join(p.lines[max(0, len(p.lines)-150):], "\n"))
		}
	})
	return p
}

// aim cuts the link, and sends later ones to door. With no door they are refused.
func (p *tap) aim(door string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.door = door
	p.closeSockets()
}

func (p *tap) closeSockets() {
	for _, socket := range p.sockets {
		socket.Close()
	}
	p.sockets = nil
}

// lose has the next such message lost, and the link with it. The peer stays cut off until aim.
func (p *tap) lose(s step) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cutAt = &s
}

// lost reports whether that has happened.
func (p *tap) lost() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cutAt == nil
}

// delay holds up the next such message, and those behind it.
func (p *tap) delay(s step, by time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lateAt, p.lateBy = &s, by
}

// delayed reports whether that has begun.
func (p *tap) delayed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lateAt == nil
}

func (p *tap) lateness(from sender, data []byte) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if kind, _ := lnwire.TypeOf(data); p.lateAt == nil || *p.lateAt != (step{from, kind}) {
		return 0
	}
	p.lateAt = nil
	return p.lateBy
}

func (p *tap) count(s step) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.seen[s]
}

func (p *tap) serve(outer net.Conn) {
	defer outer.Close()
	p.mu.Lock()
	inner, err := net.Dial("tcp", p.door)
	if err == nil {
		p.sockets = append(p.sockets, outer, inner)
	}
	p.mu.Unlock()
	if err != nil {
		return
	}
	defer inner.Close()
	toPeer, err := p.hub.Respond(outer)
	if err != nil {
		return
	}
	toHub, err := p.peer.Initiate(inner, p.hub.Public())
	if err != nil {
		return
	}
	go func() {
		defer inner.Close()
		p.carry(byPeer, toPeer, toHub)
	}()
	p.carry(byHub, toHub, toPeer)
}

func (p *tap) carry(from sender, in, out *noise.Conn) {
	for {
		data, err := in.Read()
		if err != nil {
			return
		}
		time.Sleep(p.lateness(from, data))
		if !p.pass(from, data) || out.Write([][]byte{data}) != nil {
			return
		}
	}
}

// pass records a message, and reports whether it arrives.
func (p *tap) pass(from sender, data []byte) bool {
	kind, _ := lnwire.TypeOf(data)
	s := step{from, kind}
	m, err := lnwire.Decode(data)
	line, leak := s.String(), kind >= lnwire.TypeRedirect
	switch m := m.(type) {
	case *lnwire.Error:
		line += fmt.Sprintf(" %q", m.Data)
	case *lnwire.Warning:
		line += fmt.Sprintf(" %q", m.Data)
	case *lnwire.TxAbort:
		line += fmt.Sprintf(" %q", m.Data)
	case *lnwire.ChannelReestablish:
		line += fmt.Sprintf(" %d %d next_funding %v locked %v", m.NextCommitment, m.NextRevocation, m.NextFunding, m.FundingLocked)
		leak = len(m.Candidates) > 0
	case *lnwire.ClosingSigned:
		line += fmt.Sprintf(" %d sat %v", m.Fee, m.FeeRange)
	case nil:
		line += " " + err.Error()
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if from == byHub && leak {
		p.leaks = append(p.leaks, line)
	}
	if p.cutAt != nil && *p.cutAt == s {
		line, p.cutAt, p.door = line+" IS LOST", nil, ""
		p.closeSockets()
	}
	p.seen[s]++
	p.lines = append(p.lines, time.Now().Format("15:04:05.000 ")+line)
	return p.door != ""
}
