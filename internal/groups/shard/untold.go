package shard

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
)

// Another implementation gives a preimage once. If the payer is away, the hub's disks then have the only copy. So at
// each block, the preimages that payers have yet to sign for go into our backups with such routing peers.

// untold is a settled incoming HTLC of that kind.
type untold struct {
	HTLC     onchain.Source `cbor:"1,keyasint"`
	Amount   ln.Msat        `cbor:"2,keyasint"`
	Preimage ln.Preimage    `cbor:"3,keyasint"`
	// Shard has listed it at Height, in a life of the node that Life names.
	Shard  group.Index `cbor:"4,keyasint"`
	Height int32       `cbor:"5,keyasint"`
	Life   uint64      `cbor:"6,keyasint,omitzero"`
}

// untoldList replaces all that a shard has listed for a routing peer.
type untoldList struct {
	Peer  ln.NodeID   `cbor:"1,keyasint"`
	Shard group.Index `cbor:"2,keyasint"`
	HTLCs []untold    `cbor:"3,keyasint,omitzero"`
}

func (l *untoldList) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfKey(l.Peer[:]), true }

func init() { codec.Register(codec.Messages{917: &untoldList{}}) }

const (
	// maxUntold is how many a backup has. Each commitment with that peer repeats them all.
	maxUntold = 32
	// untoldLife is for how many blocks one stays if its shard no longer speaks.
	untoldLife = 144
)

// largestUntold keeps small payments from pushing a large one out.
func largestUntold(all []untold) []untold {
	slices.SortStableFunc(all, func(a, b untold) int { return cmp.Compare(b.Amount, a.Amount) })
	return slices.Clone(all[:min(len(all), maxUntold)])
}

// untoldPreimages is the service that does so.
type untoldPreimages struct {
	*host
	lost    *lostChannels
	storage *peerStorage
	// listed says that this shard's last list had any.
	listed bool
}

func (s *untoldPreimages) start(r *service.Registry) {
	r.OnBlock(s.list)
	service.OnEvent(r, s.backUp)
}

// life changes with each restore.
func (s *untoldPreimages) life() uint64 { return s.trust.Epoch() + uint64(s.Birth) }

func (s *untoldPreimages) list(b *chain.Block) (sent bool) {
	peers := s.Named.Routing()
	if len(peers) == 0 || format.Active() < 8 || b.Height < s.shared.Tip {
		return false
	}
	var all []untold
	for _, e := range s.table.Active() {
		if !e.Reestablishes() { // A closing channel claims them itself.
			continue
		}
		for _, h := range channel.SettledBetween(e.Channel, 0, b.Height) {
			all = append(all, untold{onchain.Source{Channel: h.Channel, HTLC: h.ID}, h.Amount, h.Preimage, s.env.Self(), b.Height, s.life()})
		}
	}
	if len(all) == 0 && !s.listed {
		return false
	}
	all, s.listed = largestUntold(all), len(all) > 0
	for _, peer := range peers {
		letter := &untoldList{peer, s.env.Self(), all}
		if owner := s.slots.OwnerOf(letter); owner == s.env.Self() {
			s.backUp(letter)
		} else {
			s.box.Send(owner, letter)
		}
	}
	return true
}

func (s *untoldPreimages) backUp(l *untoldList) {
	r := s.peers[l.Peer]
	if r == nil || r.conn == nil || !slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Foreign && e.mayAddToBlob() }) {
		return
	}
	others := slices.DeleteFunc(r.custody.untold, func(u untold) bool { return u.Shard == l.Shard || u.Height+untoldLife < s.shared.Height })
	r.custody.untold = largestUntold(append(others, l.HTLCs...))
	r.conn.Out = append(r.conn.Out, &lnwire.PeerStorage{Blob: s.storage.sealBackups(r)})
	s.flush(r)
}

// recall has a restored hub seek the payers in a backup that a peer has returned.
func (s *untoldPreimages) recall(r *remote) {
	for _, u := range r.custody.untold {
		if s.lost.lostForwards() && u.Life != s.life() && format.Active() >= 8 {
			s.lost.htlcSwitch.SettledBefore(u.HTLC, u.Amount, u.Preimage)
		}
	}
}
