package channels

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/stray"
)

// maxHearsay bounds a node's leads that rest on a peer's word alone. The oldest gives way to the
// newest, and its money is then found when that peer next connects.
const maxHearsay = 200_000

// lead is a peer whose closes we look out for, even while it is away.
type lead struct {
	Peer ln.NodeID `cbor:"1,keyasint"`
	// Payout is the script of its keys.ByPeer.
	Payout stray.Script `cbor:"2,keyasint"`
	// Lost holds the channels in its backup that we have no record of. With none, the lead is hearsay.
	Lost   []*lostChannel `cbor:"3,keyasint,omitempty"`
	Serial uint64         `cbor:"4,keyasint"`
	// Open counts the lost channels that a peer whom we dial has been asked to close, and that have not been found closed.
	Open int `cbor:"5,keyasint,omitzero"`
}

type lostChannel struct {
	Backup onchain.Backup `cbor:"1,keyasint"`
	First  bolt3.Obscured `cbor:"2,keyasint"`
	// Heard is the height at which the backup first came back. It is zero before format 8.
	Heard int32 `cbor:"3,keyasint,omitzero"`
	// Points is set if the blob had those of this channel.
	Points *peerPoints `cbor:"4,keyasint,omitzero"`
	// Keys is the blob's hint for this channel, if any.
	Keys onchain.KeyHint `cbor:"5,keyasint,omitzero"`
	// Twin says that another channel in the blob has the same two payment keys, and so the same First.
	Twin     bool      `cbor:"6,keyasint,omitzero"`
	Unclosed *unclosed `cbor:"7,keyasint,omitzero"`
	// resumed says that the peer has had it open since this leader began, and closed that its funding is known to be spent.
	resumed, closed bool
	peer            ln.NodeID
	fundingKeys     onchain.FundingKeys
	// marks are the Backup's, once a light phone has needed them.
	marks [][]byte
}

// fits reports whether a commitment is one of the channel's, as far as the chain shows.
func (l *lostChannel) fits(cfg onchain.Config, c *stray.Commitment) bool {
	return c.Number.Follows(l.First) && (!l.Twin || l.fundingKeys.MayFund(cfg, &l.Backup, c))
}

// leads finds them by what a commitment shows.
type leads struct {
	store    group.Store
	byPeer   map[ln.NodeID]*lead
	byPayout map[stray.Script]*lead
	byHint   map[bolt3.Hint][]*lostChannel
	// hearsay is oldest first, and holds at most room.
	hearsay []*lead
	room    int
	serial  uint64
}

func leadKey(id ln.NodeID) []byte { return append([]byte(keyspace.PeerLeads), id[:]...) }

func loadLeads(store group.Store, room int) *leads {
	l := &leads{store: store, room: room, byPeer: map[ln.NodeID]*lead{}, byPayout: map[stray.Script]*lead{}, byHint: map[bolt3.Hint][]*lostChannel{}}
	all := group.All[lead](store, []byte(keyspace.PeerLeads))
	slices.SortFunc(all, func(a, b *lead) int { return cmp.Compare(a.Serial, b.Serial) })
	for _, d := range all {
		l.link(d)
	}
	return l
}

func (l *leads) link(d *lead) {
	l.byPeer[d.Peer], l.byPayout[d.Payout], l.serial = d, d, d.Serial
	l.hint(d.Peer, d.Lost)
	if len(d.Lost) == 0 {
		l.hearsay = append(l.hearsay, d)
	}
}

func (l *leads) hint(peer ln.NodeID, channels []*lostChannel) {
	for _, lost := range channels {
		hint := lost.First.Hint()
		lost.peer, l.byHint[hint] = peer, append(l.byHint[hint], lost)
	}
}

// suspect makes a peer a lead on its own word.
func (l *leads) suspect(peer ln.NodeID, payout stray.Script) {
	if l.byPeer[peer] != nil {
		return
	}
	if len(l.hearsay) >= l.room {
		oldest := l.hearsay[0]
		l.hearsay = l.hearsay[1:]
		delete(l.byPeer, oldest.Peer)
		delete(l.byPayout, oldest.Payout)
		l.store.Delete(leadKey(oldest.Peer))
	}
	d := &lead{Peer: peer, Payout: payout, Serial: l.serial + 1}
	l.link(d)
	l.store.Put(leadKey(peer), codec.Marshal(d))
}

// lost returns what a peer's backups have shown so far.
func (l *leads) lost(peer ln.NodeID) []*lostChannel {
	if d := l.byPeer[peer]; d != nil {
		return d.Lost
	}
	return nil
}

// fitting returns a lost channel that a commitment to a payment key may be of, or nil.
func (l *leads) fitting(cfg onchain.Config, c *stray.Commitment, key keys.PaymentKey) *lostChannel {
	for _, lost := range l.byHint[c.Number.Hint()] {
		if lost.Backup.PaymentKey == key && lost.fits(cfg, c) {
			return lost
		}
	}
	return nil
}

func (l *leads) open(peer ln.NodeID) int {
	if d := l.byPeer[peer]; d != nil {
		return d.Open
	}
	return 0
}

func (l *leads) setOpen(peer ln.NodeID, count int) {
	if d := l.byPeer[peer]; d != nil && d.Open != count {
		d.Open = count
		l.store.Put(leadKey(peer), codec.Marshal(d))
	}
}

// dropLost deletes some lost channels from the store, and reports whether there were any. The leads must then be loaded again.
func (l *leads) dropLost(drop func(ln.NodeID, ln.ChannelID) bool) (dropped bool) {
	for _, d := range group.All[lead](l.store, []byte(keyspace.PeerLeads)) {
		before := len(d.Lost)
		d.Lost = slices.DeleteFunc(d.Lost, func(lost *lostChannel) bool { return drop(d.Peer, lost.Backup.ID) })
		switch {
		case len(d.Lost) == before:
			continue
		case len(d.Lost) == 0 && d.Open == 0:
			l.store.Delete(leadKey(d.Peer))
		default:
			l.store.Put(leadKey(d.Peer), codec.Marshal(d))
		}
		dropped = true
	}
	return dropped
}

// add takes channels from a peer's backup.
func (l *leads) add(peer ln.NodeID, payout stray.Script, channels []*lostChannel) {
	d := l.byPeer[peer]
	if d == nil {
		d = &lead{Peer: peer, Payout: payout, Serial: l.serial}
	} else if len(d.Lost) == 0 {
		l.hearsay = slices.DeleteFunc(l.hearsay, func(other *lead) bool { return other == d })
	}
	l.byPeer[peer], l.byPayout[payout], d.Lost = d, d, append(d.Lost, channels...)
	l.hint(peer, channels)
	l.store.Put(leadKey(peer), codec.Marshal(d))
}
