package losthtlcs

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A payee may claim an HTLC of ours that an old disk lacks. Every shard then gets its preimage, to look for the payer's HTLC
// in the closes that it cannot read.

type (
	// lostClaim brings such a claim to the shard of its hash.
	lostClaim lostForward
	// lostForward brings it from there to the others, and is stored by each.
	lostForward struct {
		Preimage ln.Preimage `cbor:"1,keyasint"`
		Amount   ln.Msat     `cbor:"2,keyasint"`
		Height   int32       `cbor:"3,keyasint"`
		// Relayed says that the shard of its hash has it. Only that one sets Payer, which is zero until it has found one.
		Relayed bool                 `cbor:"4,keyasint"`
		Payer   switchkit.IncomingID `cbor:"5,keyasint"`
		// MayBePart says that a routing peer claimed it, so it may be any fraction of a trampoline payment.
		MayBePart bool `cbor:"20,keyasint,omitzero"`
		// MayBeFirst says that it may have paid for its channel. That fee can be any fraction, since its feerate is forgotten.
		MayBeFirst bool `cbor:"24,keyasint,omitzero"`
		// Former is a Payer that has turned out to be absent, or one that 0.4.0 has guessed at. Another may take its place.
		Former switchkit.IncomingID `cbor:"21,keyasint,omitzero"`
		// Collected is the amount of the Payer, or zero if that is unknown.
		Collected ln.Msat `cbor:"32,keyasint,omitzero"`
		// Known says that Payer is no guess, since the outgoing HTLC was not lost. Only the payer's shard has such a one.
		Known bool `cbor:"22,keyasint,omitzero"`
		// Booked has the origins of the parts that lostRelays has booked for a Known one.
		Booked [][]byte `cbor:"23,keyasint,omitzero"`
		// Nonce tells a claim from an equal one. A shard that takes over another's slots may be told of it by both.
		Nonce uint64 `cbor:"30,keyasint,omitzero"`
		// Postings counts the changes to Booked, which tells the later of two copies.
		Postings int `cbor:"31,keyasint,omitzero"`
		// From is zero before format 8.
		From onchain.Source `cbor:"33,keyasint,omitzero"`
	}
)

// lostForwards are stored in keyspace.LostForwards, and forgotten together.
type lostForwards struct {
	all []*lostForward
	// listed has the first of them, as the closes take them.
	listed []onchain.LostForward
	byHash map[ln.Hash][]*lostForward
	// byShortHash has the keys of that by their RIPEMD-160.
	byShortHash map[[20]byte]ln.Hash
	// changes counts the savings.
	changes uint64
	// waiting has the height at which each incoming HTLC was first offered.
	waiting map[switchkit.IncomingID]int32
	// rivalled has the hashes whose second payer has been logged.
	rivalled map[ln.Hash]bool
}

// key tells a claim from the others that have its hash: by its Nonce, or for one of format 6 by its place among those.
func (l *lostForwards) key(f *lostForward) []byte {
	hash := f.Preimage.Hash()
	key, alike := switchkit.HashKey(keyspace.LostForwards, hash), l.byHash[hash]
	if f.Nonce != 0 {
		return binary.BigEndian.AppendUint64(key, f.Nonce)
	}
	var earlier uint32
	for _, other := range alike[:slices.Index(alike, f)] {
		if other.Nonce == 0 {
			earlier++
		}
	}
	return binary.BigEndian.AppendUint32(key, earlier)
}

func (rec *Recovery) saveLostForward(f *lostForward) {
	rec.lost.changes++
	rec.env.Put(rec.lost.key(f), codec.Marshal(f))
}

// PayoutChanges grows whenever PayoutFor may have a new answer.
func (rec *Recovery) PayoutChanges() uint64 { return rec.lost.changes }

// loadLostForwards forgets them once none can have an HTLC left.
func (rec *Recovery) loadLostForwards() {
	var stored lostForwards
	rec.env.Scan([]byte(keyspace.LostForwards), nil, func(_, value []byte) bool {
		stored.add(codec.Stored[lostForward](value))
		return true
	})
	if slices.ContainsFunc(stored.all, func(f *lostForward) bool { return f.Height+switchkit.MaxExpiry > rec.shard.Height() }) {
		rec.lost = stored
		return
	}
	for _, f := range stored.all {
		rec.env.Delete(stored.key(f))
	}
}

func (l *lostForwards) add(f *lostForward) {
	l.all = append(l.all, f)
	if l.byHash == nil {
		l.byHash, l.byShortHash = map[ln.Hash][]*lostForward{}, map[[20]byte]ln.Hash{}
	}
	hash := f.Preimage.Hash()
	l.byHash[hash], l.byShortHash[hashes.RIPEMD160(hash)] = append(l.byHash[hash], f), hash
}

// maxTold is where the list stops taking the payouts that nobody seeks and no block shows. Those cost a peer nothing
// to make up, and each is tried against every unread commitment of the hub. maxAlike is the same for one hash that is sought.
const (
	maxTold  = 50_000
	maxAlike = 483
)

// ListIsFull reports whether the first is reached.
func (rec *Recovery) ListIsFull() bool { return len(rec.lost.all) >= maxTold }

// HasEnoughPayouts reports whether the second is.
func (rec *Recovery) HasEnoughPayouts(hash ln.Hash) bool {
	return len(rec.lost.byHash[hash]) >= maxAlike
}

// Payout is a payee's claim of an HTLC that the disk lacks. Its fields are those of a lostForward.
type Payout struct {
	Preimage   ln.Preimage    `cbor:"1,keyasint"`
	Amount     ln.Msat        `cbor:"2,keyasint,omitzero"`
	Height     int32          `cbor:"3,keyasint"`
	MayBePart  bool           `cbor:"4,keyasint,omitzero"`
	MayBeFirst bool           `cbor:"5,keyasint,omitzero"`
	From       onchain.Source `cbor:"6,keyasint,omitzero"`
	Nonce      uint64         `cbor:"7,keyasint,omitzero"`
}

// NewPayout takes an amount of zero if the payee has not given it. mayBeFirst says that we may have kept an opening fee from it.
func (rec *Recovery) NewPayout(peer ln.NodeID, preimage ln.Preimage, amount ln.Msat, mayBeFirst bool) Payout {
	return Payout{Preimage: preimage, Amount: amount, Height: rec.shard.Height(), MayBePart: slices.Contains(rec.cfg.RoutingPeers, peer), MayBeFirst: mayBeFirst}
}

// PaidOut takes each once. settled is the origin of a forward that is presumed to be its own, or nil.
func (rec *Recovery) PaidOut(p Payout, settled []byte) {
	hash, amount := p.Preimage.Hash(), p.Amount
	claim := &lostForward{Preimage: p.Preimage, Amount: amount, Height: rec.shard.Height(), MayBePart: p.MayBePart, MayBeFirst: p.MayBeFirst, From: p.From, Nonce: p.Nonce}
	if settled != nil {
		in := htlc.Upstream(settled)
		claim.Payer, claim.Collected = switchkit.IncomingID{Channel: in.Channel, ID: in.HTLC}, amount
	}
	rec.shard.Deliver(rec.shard.ShardOf(hash[:]), (*lostClaim)(new(*claim)))
}

// SettledBefore takes a lost state's own word that it had settled an incoming HTLC.
func (rec *Recovery) SettledBefore(in onchain.Source, amount ln.Msat, preimage ln.Preimage) {
	rec.PaidOut(Payout{Preimage: preimage, Amount: amount, From: in, Nonce: nonceOf(switchkit.IncomingID{Channel: in.Channel, ID: in.HTLC})}, nil)
}

// repeats reports whether one of two payouts comes from SettledBefore, and the other is a payee's word on the same HTLC.
func (f *lostForward) repeats(other *lostForward) bool {
	if f.From != other.From || f.From.Channel == 0 {
		return false
	}
	own := nonceOf(switchkit.IncomingID{Channel: f.From.Channel, ID: f.From.HTLC})
	return f.Nonce == own || other.Nonce == own
}

// SettledUnseen keeps the preimage of an incoming HTLC that an override has lost, or left not yet locked in, while the shard of the
// outgoing one lost nothing. The HTLC is collected when the peer locks it in again, or when it is found in the channel's close.
func (rec *Recovery) SettledUnseen(channel ln.ShortID, id uint64, preimage ln.Preimage) {
	if rec.lost.known(channel, preimage.Hash()) == nil {
		rec.keepLostForward(lostForward{Preimage: preimage, Height: rec.shard.Height(), Relayed: true, Payer: switchkit.IncomingID{Channel: channel, ID: id}, Known: true, Nonce: rec.env.Rand().Uint64()})
	}
}

// keepIfForgotten is SettledUnseen for an HTLC whose whole channel is lost. The close of that channel gets a new alias, perhaps on
// another shard, so the preimage is passed round like a payee's claim. The Nonce follows from the HTLC, so a repeat collects nothing more.
func (rec *Recovery) keepIfForgotten(in switchkit.IncomingID, preimage *ln.Preimage) {
	if rec.env.Overrides() == 0 || !rec.channels.Unknown(in.Channel) {
		return
	}
	hash := preimage.Hash()
	rec.shard.Deliver(rec.shard.ShardOf(hash[:]), &lostClaim{Preimage: *preimage, Height: rec.shard.Height(), Nonce: nonceOf(in)})
}

func nonceOf(in switchkit.IncomingID) uint64 {
	name := sha256.Sum256(htlc.PaymentID{Channel: in.Channel, HTLC: in.ID}.Prefix())
	return binary.BigEndian.Uint64(name[:])
}

// known returns a preimage of SettledUnseen, or nil. A close does not show an HTLC's id, so any of that channel and hash will do.
func (l *lostForwards) known(channel ln.ShortID, hash ln.Hash) *ln.Preimage {
	if f := l.findKnown(channel, hash); f != nil {
		return &f.Preimage
	}
	return nil
}

func (l *lostForwards) findKnown(channel ln.ShortID, hash ln.Hash) *lostForward {
	for _, f := range l.byHash[hash] {
		if f.Known && f.Payer.Channel == channel && f.From.Channel == 0 {
			return f
		}
	}
	return nil
}

// LostForwards lists those claims, from all shards. While the shard runs, the list only grows.
func (rec *Recovery) LostForwards() []onchain.LostForward {
	l := &rec.lost
	for _, f := range l.all[len(l.listed):] {
		least, most := rec.PayerRange(&Payout{Amount: f.Amount, MayBePart: f.MayBePart, MayBeFirst: f.MayBeFirst})
		l.listed = append(l.listed, onchain.LostForward{Preimage: f.Preimage, Hash: f.Preimage.Hash(), Paid: f.Amount.Sat(), Least: least.Sat(), Most: most.Sat(), From: f.From, Booked: f.Known})
	}
	return l.listed
}

func (rec *Recovery) keepLostForward(f lostForward) {
	if !f.Relayed {
		f.Relayed, f.Nonce = true, cmp.Or(f.Nonce, rec.env.Rand().Uint64())
		rec.shard.TellAll(&f)
		return
	}
	for _, kept := range rec.lost.byHash[f.Preimage.Hash()] {
		if f.Nonce != 0 && kept.Nonce == f.Nonce {
			rec.hearChoice(kept, &f)
			return
		}
		if f.repeats(kept) {
			return
		}
	}
	rec.lost.add(&f)
	rec.saveLostForward(&f)
}
