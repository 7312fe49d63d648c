package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/network/peer"
)

// A forward's preimage would wait for two commits on its way to the payer: one on the payee's shard, and one on the payer's.
// The first must stay, or the hub could lose a preimage that the payer already holds as its proof. A copy goes ahead of the second.
// Nothing is stored for it and nothing relies on it: the letter that settles the incoming HTLC follows as ever.
// See journal/early-preimages.md.

// earlyPreimages is the message to the shard of the incoming HTLCs. It is not mail, and may be lost.
type earlyPreimages struct {
	List []earlyPreimage
	// room saves an allocation in most messages.
	room [1]earlyPreimage
}

type earlyPreimage struct {
	Channel  ln.ShortID
	ID       uint64
	Preimage ln.Preimage
}

func (m *earlyPreimages) Walk(w *codec.Walker) {
	codec.List(w, &m.List, func(p *earlyPreimage, w *codec.Walker) {
		codec.Number(w, &p.Channel)
		codec.Number(w, &p.ID)
		w.Array(p.Preimage[:])
	})
}

func init() { codec.Register(codec.Messages{2900: &earlyPreimages{}}) }

// notifier is the service that passes preimages on ahead of the gate of the payer's shard.
type notifier struct {
	*host
	// toShards and toPeers have what this Step will send, with one entry for each recipient.
	toShards []shardNotices
	toPeers  []peerNotices
}

type shardNotices struct {
	to      group.Index
	message *earlyPreimages
}

type peerNotices struct {
	to       peer.Link
	messages []lnwire.Message
}

func (s *notifier) start(r *service.Registry) { r.OnStep(service.Finish, s.send) }

// worthwhile reports whether notices repay their packets. On one machine a gate is only one flush, and on a machine that is
// short of CPU they would lower the load that the hub can carry.
func (s *notifier) worthwhile() bool {
	return s.Coordinator && !s.trust.Alone && (s.ShortOfCPU == nil || !s.ShortOfCPU())
}

// announce takes a preimage that the payee has just revealed.
func (s *notifier) announce(origin []byte, preimage *ln.Preimage) {
	if !s.worthwhile() || !htlc.IsPlainForward(origin) {
		return
	}
	in, _ := htlc.ReadForward(origin)
	p := earlyPreimage{in.Channel, in.ID, *preimage}
	to, _ := s.slots.OwnerOfID(in.Channel)
	if to == s.env.Self() { // The fulfil waits only for the commit that stores the preimage.
		return
	}
	i := slices.IndexFunc(s.toShards, func(n shardNotices) bool { return n.to == to })
	if i < 0 {
		m := new(earlyPreimages)
		m.List = m.room[:0]
		i, s.toShards = len(s.toShards), append(s.toShards, shardNotices{to, m})
	}
	m := s.toShards[i].message
	m.List = append(m.List, p)
}

func (s *notifier) receive(m *earlyPreimages) {
	if !s.worthwhile() {
		return
	}
	for i := range m.List {
		s.tellPayer(&m.List[i])
	}
}

// tellPayer loads no channel, since one that is not in memory has no connection.
func (s *notifier) tellPayer(p *earlyPreimage) {
	e := s.table.Loaded(p.Channel)
	if e == nil {
		return
	}
	notice := e.Notice(p.ID, &p.Preimage)
	if notice == nil {
		return
	}
	link := e.remote.link
	i := slices.IndexFunc(s.toPeers, func(n peerNotices) bool { return n.to == link })
	if i < 0 {
		i, s.toPeers = len(s.toPeers), append(s.toPeers, peerNotices{to: link})
	}
	s.toPeers[i].messages = append(s.toPeers[i].messages, notice)
}

func (s *notifier) send() (due time.Time) {
	for _, n := range s.toShards {
		s.env.Send(n.to, n.message)
	}
	for _, n := range s.toPeers {
		s.env.Ahead(func() { n.to.Send(n.messages...) })
	}
	s.toShards, s.toPeers = emptied(s.toShards), emptied(s.toPeers)
	return due
}
