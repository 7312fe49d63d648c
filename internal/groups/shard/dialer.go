package shard

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// connectTimeout is how long a Connect waits for its connection. Dialling goes on afterwards.
const connectTimeout = 15 * time.Second

// dialer is the service that keeps us connected to the peers that our user has named, and remembers their addresses.
// Dialling a peer trusts it with no money: only the settings can do that.
type dialer struct {
	*host
	// named is told of each such peer, and hangUp ends a connection.
	named, hangUp func(*remote)
	connecting    []*connecting
}

func (s *dialer) start(r *service.Registry) {
	s.loadPeers()
	service.OnCall(r, s.connect)
	service.OnCall(r, s.disconnect)
	service.OnMessage(r, func(from ln.NodeID, m *lnwire.Addresses) { s.learnAddresses(s.peers[from], m.Addrs) })
	r.OnStep(service.Prepare, s.tickConnecting)
}

// connecting is a Connect that waits.
type connecting struct {
	peer     ln.NodeID
	call     *group.Call
	deadline time.Time
}

func peerKey(id ln.NodeID) []byte { return append([]byte(keyspace.DialledPeers), id[:]...) }

func (s *dialer) loadPeers() {
	for _, c := range group.All[op.Connect](s.env, []byte(keyspace.DialledPeers)) {
		s.dial(c)
	}
	for _, id := range s.Named.IDs() {
		if len(s.Named[id].Addrs) > 0 && s.owns(id) {
			s.dial(&op.Connect{Peer: id})
		}
	}
}

func (s *dialer) dial(c *op.Connect) {
	if addrs := s.Named[c.Peer].Addrs; len(addrs) > 0 { // no token may overrule the settings
		c = &op.Connect{Peer: c.Peer, Addrs: addrs}
	}
	s.pager.enter(c.Peer).addrs = c.Addrs
	s.recallMachine(s.peers[c.Peer])
	s.env.Emit(group.Free{}, func() { s.Dialer.Keep(c.Peer, c.Addrs) })
	s.recallAddresses(s.peers[c.Peer])
}

func (s *dialer) connect(c *op.Connect, call *group.Call) {
	if err := cmp.Or(s.checkSettings(c), s.checkDialled(c)); err != nil {
		call.Reply(err)
		return
	}
	s.env.Put(peerKey(c.Peer), codec.Marshal(c))
	s.dial(c)
	s.named(s.peers[c.Peer])
	if c.Wait {
		s.connecting = append(s.connecting, &connecting{peer: c.Peer, call: call, deadline: s.shared.Now.Add(connectTimeout)})
	} else {
		call.Reply(&op.Done{})
	}
}

func (s *dialer) tickConnecting() (wake time.Time) {
	s.connecting = slices.DeleteFunc(s.connecting, func(c *connecting) bool {
		switch r := s.peers[c.peer]; {
		case r != nil && r.link != nil:
			c.call.Reply(&op.Done{})
		case !s.shared.Now.Before(c.deadline):
			c.call.Reply(op.Errorf(op.PeerOffline, "no connection within %v; still trying", connectTimeout))
		default:
			wake = group.Sooner(wake, c.deadline)
			return false
		}
		return true
	})
	return wake
}

// checkSettings refuses an address that the settings would overrule.
func (s *dialer) checkSettings(c *op.Connect) *op.Error {
	named := s.Named[c.Peer].Addrs
	if len(named) == 0 || !slices.ContainsFunc(c.Addrs, func(addr string) bool { return !slices.Contains(named, addr) }) {
		return nil
	}
	return &op.Error{Code: op.Conflict, Field: "addresses", Message: "the settings have this peer dialled at " + strings.Join(named, ", ") + "; change its [[named_peer]]"}
}

func (s *dialer) disconnect(request *op.Disconnect, call *group.Call) {
	id := request.Peer
	if len(s.Named[id].Addrs) > 0 {
		call.Reply(op.Errorf(op.Conflict, "the settings keep this peer connected; take the addresses out of its [[named_peer]]"))
		return
	}
	// A call that went on waiting would be repeated to the next shard, and dial again.
	s.connecting = slices.DeleteFunc(s.connecting, func(c *connecting) bool {
		if c.peer == id {
			c.call.Reply(op.Errorf(op.Conflict, "the peer was disconnected while this call waited"))
		}
		return c.peer == id
	})
	s.env.Delete(peerKey(id))
	r := s.pager.enter(id)
	r.addrs = nil
	if len(r.channels) == 0 {
		s.forgetAddresses(r)
	}
	s.hangUp(r)
	s.env.Emit(group.Free{}, func() { s.Dialer.Forget(id) })
	call.Reply(&op.Done{})
}

// A node dials so many peers that have no channel for a lesser token, and each shard at least minIdleDialled. Each is stored, and dialled for ever.
const maxIdleDialled, minIdleDialled = 2048, 64

func (s *dialer) checkDialled(c *op.Connect) *op.Error {
	if r := s.pager.peer(c.Peer); !c.Scoped || r != nil && (len(r.addrs) > 0 || len(r.channels) > 0) {
		return nil
	}
	idle := 0
	for _, r := range s.peers {
		if len(r.addrs) > 0 && len(r.channels) == 0 {
			idle++
		}
	}
	if idle >= max(minIdleDialled, s.slots.Share(maxIdleDialled)) {
		return op.Errorf(op.Rejected, "this peer's shard dials %d peers that have no channel; open theirs, or have the admin disconnect some", idle)
	}
	return nil
}
