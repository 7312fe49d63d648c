package htlcswitch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
)

// A payee may claim an HTLC of ours that an old disk lacks. Every shard then gets its preimage, to look for the payer's HTLC
// in the closes that it cannot read. Several may have that hash, so the hash's shard lets one be collected for each claim, if its amount fits.

type (
	// lostClaim brings such a claim to the shard of its hash.
	lostClaim lostForward
	// lostForward brings it from there to the others, and is stored by each.
	lostForward struct {
		Preimage ln.Preimage `cbor:"1,keyasint"`
		Amount   ln.Msat     `cbor:"2,keyasint"`
		Height   int32       `cbor:"3,keyasint"`
		// Relayed says that the shard of its hash has it. Only that one knows Payer, which is zero until it has found one.
		Relayed bool   `cbor:"4,keyasint"`
		Payer   htlcID `cbor:"5,keyasint"`
		// MayBePart says that a routing peer claimed it, so it may be any fraction of a trampoline payment.
		MayBePart bool `cbor:"20,keyasint,omitzero"`
		// MayBeFirst says that it may have paid for its channel. That fee can be any fraction, since its feerate is forgotten.
		MayBeFirst bool `cbor:"24,keyasint,omitzero"`
		// PartOf is the larger HTLC that it has been taken to be a part of. That guess does not keep it from a Payer that fits.
		PartOf htlcID `cbor:"21,keyasint,omitzero"`
		// Known says that Payer is no guess, since the outgoing HTLC was not lost. Only the payer's shard has such a one.
		Known bool `cbor:"22,keyasint,omitzero"`
		// Booked has the origins of the parts that lostRelays has booked for a Known one.
		Booked [][]byte `cbor:"23,keyasint,omitzero"`
		// Nonce tells a claim from an equal one. A shard that takes over another's slots may be told of it by both.
		Nonce uint64 `cbor:"30,keyasint,omitzero"`
		// Postings counts the changes to Booked, which tells the later of two copies.
		Postings int `cbor:"31,keyasint,omitzero"`
	}
	// lostPayer offers an incoming HTLC for one. The answer, if any, is a resolution.
	lostPayer struct {
		Hash   ln.Hash `cbor:"1,keyasint"`
		HTLC   htlcID  `cbor:"2,keyasint"`
		Amount ln.Msat `cbor:"3,keyasint"`
	}
)

// lostForwards are stored in keyspace.LostForwards, and forgotten together.
type lostForwards struct {
	all       []*lostForward
	preimages []ln.Preimage
}

// key tells a claim from the others that have its hash: by its Nonce, or for one of format 6 by its place among those.
func (l *lostForwards) key(i int) []byte {
	key := hashKey(keyspace.LostForwards, l.preimages[i].Hash())
	if nonce := l.all[i].Nonce; nonce != 0 {
		return binary.BigEndian.AppendUint64(key, nonce)
	}
	var earlier uint32
	for _, f := range l.all[:i] {
		if f.Nonce == 0 && f.Preimage == l.preimages[i] {
			earlier++
		}
	}
	return binary.BigEndian.AppendUint32(key, earlier)
}

// loadLostForwards forgets them once none can have an HTLC left.
func (sw *Switch) loadLostForwards() {
	var stored lostForwards
	sw.env.Scan([]byte(keyspace.LostForwards), nil, func(_, value []byte) bool {
		stored.add(codec.Stored[lostForward](value))
		return true
	})
	if slices.ContainsFunc(stored.all, func(f *lostForward) bool { return f.Height+MaxExpiry > sw.channels.Height() }) {
		sw.lost = stored
		return
	}
	for i := range stored.all {
		sw.env.Delete(stored.key(i))
	}
}

func (l *lostForwards) add(f *lostForward) {
	l.all, l.preimages = append(l.all, f), append(l.preimages, f.Preimage)
}

// maxTold bounds the list, for claims that are not on chain. Those cost a peer nothing to make up, and each is
// tried on every unread close that has an HTLC.
const maxTold = 50_000

// PaidOut takes a payee's claim of an HTLC that the disk lacks, once. amount is zero if the payee has not given it.
// mayBeFirst says that we may have kept an opening fee from it.
func (sw *Switch) PaidOut(peer ln.NodeID, preimage ln.Preimage, amount ln.Msat, onChain, mayBeFirst bool) {
	hash := preimage.Hash()
	if !onChain && len(sw.lost.all) >= maxTold {
		return
	}
	sw.deliver(sw.shardOf(hash[:]), &lostClaim{
		Preimage: preimage, Amount: amount, Height: sw.channels.Height(), MayBePart: slices.Contains(sw.cfg.RoutingPeers, peer), MayBeFirst: mayBeFirst,
	})
}

// SettledUnseen keeps the preimage of an incoming HTLC that an override has lost, or left not yet locked in, while the shard of the
// outgoing one lost nothing. The HTLC is collected when the peer locks it in again, or when it is found in the channel's close.
func (sw *Switch) SettledUnseen(channel ln.ShortID, id uint64, preimage ln.Preimage) {
	if sw.lost.known(channel, preimage.Hash()) == nil {
		sw.keepLostForward(lostForward{Preimage: preimage, Height: sw.channels.Height(), Relayed: true, Payer: htlcID{Channel: channel, ID: id}, Known: true, Nonce: sw.env.Rand().Uint64()})
	}
}

// keepIfForgotten is SettledUnseen for an HTLC whose whole channel is lost. The close of that channel gets a new alias, perhaps on
// another shard, so the preimage is passed round like a payee's claim. The Nonce follows from the HTLC, so a repeat collects nothing more.
func (sw *Switch) keepIfForgotten(in htlcID, preimage *ln.Preimage) {
	if sw.env.Overrides() == 0 || !sw.channels.Unknown(in.Channel) {
		return
	}
	hash, name := preimage.Hash(), sha256.Sum256(htlc.PaymentID{Channel: in.Channel, HTLC: in.ID}.Prefix())
	sw.deliver(sw.shardOf(hash[:]), &lostClaim{Preimage: *preimage, Height: sw.channels.Height(), Nonce: binary.BigEndian.Uint64(name[:])})
}

// known returns a preimage of SettledUnseen, or nil. A close does not show an HTLC's id, so any of that channel and hash will do.
func (l *lostForwards) known(channel ln.ShortID, hash ln.Hash) *ln.Preimage {
	if i := l.indexOfKnown(channel, hash); i >= 0 {
		return &l.all[i].Preimage
	}
	return nil
}

func (l *lostForwards) indexOfKnown(channel ln.ShortID, hash ln.Hash) int {
	return slices.IndexFunc(l.all, func(f *lostForward) bool { return f.Known && f.Payer.Channel == channel && f.Preimage.Hash() == hash })
}

// LostForwards lists the preimages of those claims, from all shards. While the Switch lives, the list only grows.
func (sw *Switch) LostForwards() []ln.Preimage { return sw.lost.preimages }

// FoundPayer takes an incoming HTLC with the hash of one. It is resolved if that has no other. It may be repeated.
func (sw *Switch) FoundPayer(channel ln.ShortID, id uint64, hash ln.Hash, amount ln.Msat) {
	if preimage := sw.lost.known(channel, hash); preimage != nil {
		sw.channels.Resolve(channel, id, htlc.Outcome{Preimage: preimage})
		return
	}
	sw.deliver(sw.shardOf(hash[:]), &lostPayer{Hash: hash, HTLC: htlcID{Channel: channel, ID: id}, Amount: amount})
}

func (sw *Switch) keepLostForward(f lostForward) {
	if !f.Relayed {
		f.Relayed, f.Nonce = true, cmp.Or(f.Nonce, sw.env.Rand().Uint64())
		sw.tellAll(&f)
		return
	}
	if f.Nonce != 0 && slices.ContainsFunc(sw.lost.all, func(kept *lostForward) bool { return kept.Nonce == f.Nonce }) {
		return
	}
	sw.lost.add(&f)
	sw.env.Put(sw.lost.key(len(sw.lost.all)-1), codec.Marshal(&f))
}

// fits reports whether an incoming amount could have been forwarded as an outgoing one. It allows for a fee that has changed
// or was overpaid, and for parts that are nearly equal to take each other's places.
func (sw *Switch) fits(in, out ln.Msat) bool {
	return out == 0 || max(in-out, out-in) <= 2*max(sw.cfg.Policy.Fee(out), sw.cfg.Trampoline.Fee(out))+htlc.MaxOwnPolicy.Fee(out)
}

// guessPart returns the index of the largest claim that may be what was passed on of a larger HTLC, or -1. It may be one
// part of a trampoline payment, or what an opening fee has left of a first payment.
func (sw *Switch) guessPart(p *lostPayer) int {
	best := -1
	for i, f := range sw.lost.all {
		bought := f.MayBeFirst && f.Payer == htlcID{}
		switch {
		case f.Amount >= p.Amount || f.Preimage.Hash() != p.Hash:
		case f.PartOf == p.HTLC:
			return i
		case f.PartOf == htlcID{} && (f.MayBePart || bought) && (best < 0 || f.Amount > sw.lost.all[best].Amount):
			best = i
		}
	}
	return best
}

// displaced returns the index of a claim that another part may have taken from an HTLC, before its own was known, or -1.
// The sign of that is a claim of the same hash for which nothing has been collected.
func (sw *Switch) displaced(p *lostPayer) int {
	uncollected := func(f *lostForward) bool {
		return f.Payer == htlcID{} && f.PartOf == htlcID{} && f.Preimage.Hash() == p.Hash
	}
	if !slices.ContainsFunc(sw.lost.all, uncollected) {
		return -1
	}
	return slices.IndexFunc(sw.lost.all, func(f *lostForward) bool {
		return !f.Known && (sw.fits(p.Amount, f.Amount) || f.MayBeFirst && f.Amount < p.Amount) && f.Preimage.Hash() == p.Hash
	})
}

// takeClaim gives an HTLC a claim, and returns its index, or -1.
func (sw *Switch) takeClaim(p *lostPayer) int {
	for _, payer := range []htlcID{p.HTLC, {}} {
		i := slices.IndexFunc(sw.lost.all, func(f *lostForward) bool {
			return f.Payer == payer && sw.fits(p.Amount, f.Amount) && f.Preimage.Hash() == p.Hash
		})
		if i >= 0 {
			sw.lost.all[i].Payer = p.HTLC
			return i
		}
	}
	if i := sw.guessPart(p); i >= 0 {
		sw.lost.all[i].PartOf = p.HTLC
		return i
	}
	return sw.displaced(p)
}

func (sw *Switch) matchLostPayer(p *lostPayer) {
	to, ok := sw.shardOfAlias(p.HTLC.Channel)
	if !ok {
		return
	}
	i := sw.takeClaim(p)
	if i < 0 {
		return
	}
	f := sw.lost.all[i]
	sw.env.Put(sw.lost.key(i), codec.Marshal(f))
	sw.deliver(to, &resolution{HTLC: p.HTLC, Outcome: htlc.Outcome{Preimage: &f.Preimage}})
}
