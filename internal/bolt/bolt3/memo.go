package bolt3

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// ChannelMemo remembers the hashes that both sides' commitments share for a channel's whole life.
// The zero value is ready. It must never serve a second pair of payment basepoints.
type ChannelMemo struct {
	obscurer             uint64
	toOpener, toAccepter scriptOutput // to_remote
	// openerRevocation and accepterRevocation are the hashes of those basepoints, or zero until they are needed.
	openerRevocation, accepterRevocation [20]byte
	filled                               bool
}

// revocationKeyHash follows recall.
func (m *ChannelMemo) revocationKeyHash(k *Keys, ownerOpened bool) [20]byte {
	if !k.Scheme.Fixed() {
		return keyHash(k.Revocation)
	}
	kept := &m.openerRevocation
	if ownerOpened {
		kept = &m.accepterRevocation
	}
	if *kept == [20]byte{} {
		*kept = keyHash(k.Revocation)
	}
	return *kept
}

func (m *ChannelMemo) recall(s *Spec) (obscuring uint64, toOther scriptOutput) {
	if !m.filled {
		opener, accepter := s.Owner, s.Other
		if !s.OwnerOpened {
			opener, accepter = accepter, opener
		}
		var room scriptRoom
		*m = ChannelMemo{
			obscurer: obscurer(opener, accepter, true),
			toOpener: payTo(room.start().remote(opener.Payment)), toAccepter: payTo(room.start().remote(accepter.Payment)),
			filled: true,
		}
	}
	if s.OwnerOpened {
		return m.obscurer, m.toAccepter
	}
	return m.obscurer, m.toOpener
}

// FundingMemo is the same for the commitments on one funding. It starts afresh for another outpoint,
// which stands for the keys too.
type FundingMemo struct {
	spent                 wire.OutPoint
	prevouts              [32]byte
	lowAnchor, highAnchor scriptOutput // by the order of the keys
	filled                bool
}

func (m *FundingMemo) recall(f *Funding) (prevouts [32]byte, ownerAnchor, otherAnchor scriptOutput) {
	ownerLow := sorted(&f.OwnerKey, &f.OtherKey)
	if !m.filled || m.spent != f.OutPoint {
		low, high := f.OwnerKey, f.OtherKey
		if !ownerLow {
			low, high = high, low
		}
		var room scriptRoom
		*m = FundingMemo{
			spent:     f.OutPoint,
			prevouts:  hashes.Double(appendOutPoint(room.start(), f.OutPoint)),
			lowAnchor: payTo(room.start().anchor(low)), highAnchor: payTo(room.start().anchor(high)),
			filled: true,
		}
	}
	if ownerLow {
		return m.prevouts, m.lowAnchor, m.highAnchor
	}
	return m.prevouts, m.highAnchor, m.lowAnchor
}

func sorted(a, b *curve.Point) bool { return bytes.Compare(a[:], b[:]) <= 0 }
