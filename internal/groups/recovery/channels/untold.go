package channels

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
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
	// signingTime is ample for a payer that is running to sign for a preimage.
	signingTime = 5 * time.Second
)

// largestUntold keeps small payments from pushing a large one out.
func largestUntold(all []untold) []untold {
	slices.SortStableFunc(all, func(a, b untold) int { return cmp.Compare(b.Amount, a.Amount) })
	return slices.Clone(all[:min(len(all), maxUntold)])
}

// untoldPreimages is the service that does so.
type untoldPreimages struct {
	*Host
	lost    *lostChannels
	storage *peerStorage
	// listed is this shard's last list. seen has every such HTLC of the last look, and lookAt is the time of any next before a block.
	listed []untold
	seen   map[onchain.Source]bool
	lookAt time.Time
	// told has the peers whose lists have changed in this Step.
	told []*Peer
}

func (s *untoldPreimages) start(r *service.Registry) {
	r.OnBlock(s.block)
	r.OnStep(service.Prepare, s.lookAgain)
	r.OnStep(service.Finish, s.send)
	service.OnEvent(r, s.backUp)
}

// life changes with each restore.
func (s *untoldPreimages) life() uint64 { return s.Gate.Epoch() + uint64(s.Birth) }

func (s *untoldPreimages) block(b *chain.Block) (sent bool) {
	if len(s.Named.Routing()) == 0 || b.Height < s.Shared.Tip {
		return false
	}
	all, fresh := s.look()
	if fresh && s.lookAt.IsZero() {
		s.lookAt = s.Env.Now().Add(signingTime)
	}
	return s.list(all)
}

// lookAgain lists the HTLCs of the last block whose payers are connected, and have still not signed.
func (s *untoldPreimages) lookAgain() (due time.Time) {
	if left := s.lookAt.Sub(s.Env.Now()); !s.lookAt.IsZero() && (left <= 0 || left > signingTime) {
		s.lookAt = time.Time{}
		if all, _ := s.look(); !slices.Equal(all, s.listed) {
			s.list(all)
		}
	}
	return s.lookAt
}

// look leaves out the HTLCs that a connected payer is about to sign for, and reports whether there are any. A busy hub
// always has thousands, which would push out those of absent payers.
func (s *untoldPreimages) look() (all []untold, fresh bool) {
	before, height := s.seen, s.Shared.Height
	s.seen = map[onchain.Source]bool{}
	for _, e := range s.Active() {
		if !e.Reestablishes() { // A closing channel claims them itself.
			continue
		}
		for _, h := range channel.SettledBetween(e.Channel, 0, height) {
			in := onchain.Source{Channel: h.Channel, HTLC: h.ID}
			s.seen[in] = true
			if e.Online() && !before[in] {
				fresh = true
			} else {
				all = append(all, untold{in, h.Amount, h.Preimage, s.Env.Self(), height, s.life()})
			}
		}
	}
	return largestUntold(all), fresh
}

func (s *untoldPreimages) list(all []untold) (sent bool) {
	if len(all) == 0 && len(s.listed) == 0 {
		return false
	}
	s.listed = all
	for _, peer := range s.Named.Routing() {
		letter := &untoldList{peer, s.Env.Self(), all}
		if owner := s.Slots.OwnerOf(letter); owner == s.Env.Self() {
			s.backUp(letter)
		} else {
			s.Box.Send(owner, letter)
		}
	}
	return true
}

func (s *untoldPreimages) backUp(l *untoldList) {
	r := s.Peer(l.Peer)
	if r == nil || r.Conn() == nil || !slices.ContainsFunc(r.Channels(), func(e *Channel) bool { return e.Foreign && e.mayAddToBlob() }) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(r.custody.untold.get()), func(u untold) bool { return u.Shard == l.Shard || u.Height+untoldLife < s.Shared.Height })
	all := largestUntold(append(others, l.HTLCs...))
	if slices.Equal(all, r.custody.untold.get()) {
		return
	}
	r.custody.untold, r.custody.changed, r.custody.due = nil, true, true
	if len(all) > 0 {
		r.custody.untold = encode(all)
	}
	s.told = append(s.told, r)
}

// send gives each routing peer one blob for all the lists that a Step has brought.
func (s *untoldPreimages) send() (never time.Time) {
	for _, r := range s.told {
		if r.custody.due {
			s.Flush(r)
		}
	}
	s.told = nil
	return never
}

// recall has a restored hub seek the payers in a backup that a peer has returned.
func (s *untoldPreimages) recall(r *Peer) {
	for _, u := range r.custody.untold.get() {
		if s.lost.lostForwards() && u.Life != s.life() {
			s.Switch.Recovery.SettledBefore(u.HTLC, u.Amount, u.Preimage)
		}
	}
}
