// Package htlc holds what channels and the switch say to each other about an HTLC.
package htlc

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Outgoing is an HTLC to add to one of our channels.
type Outgoing struct {
	// Channel is our alias, or a place in the chain that was given to the switch. A channel only sees aliases.
	// If it is zero, any usable channel of Peer will do. If both are set, the
	// channel must be that peer's.
	Channel ln.ShortID `cbor:"1,keyasint"`
	Peer    ln.NodeID  `cbor:"2,keyasint"`
	Amount  ln.Msat    `cbor:"3,keyasint"`
	Hash    ln.Hash    `cbor:"4,keyasint"`
	Expiry  uint32     `cbor:"5,keyasint"`
	// Onion has the path key after it in a blinded path: see onion.WithPathKey.
	Onion []byte `cbor:"6,keyasint"`
	// ExtraFee is what we keep of the amount in the onion. Amount is without it.
	ExtraFee ln.Msat `cbor:"7,keyasint,omitzero"`
	// Resumed says that an earlier leader left it in the mail, or that it was there when another group was overridden.
	Resumed bool `cbor:"8,keyasint,omitzero"`
	// Doubtful says that a state which we have lost may have made it. It is never made, so it has no onion.
	Doubtful bool `cbor:"9,keyasint,omitzero"`
	// Origin is handed back with the Outcome: whole, or as ToStore cut it.
	Origin []byte `cbor:"10,keyasint"`
	// Age is how long ago a payment of ours was first tried. It is neither stored nor mailed.
	Age time.Duration `cbor:"-"`
	// Next is what the onion of a payment of ours asks of the peer. It is neither stored nor mailed.
	Next lnwire.NextHop `cbor:"-"`
	// WaitingSince is when a forward began to wait for room on its channel. It is neither stored nor mailed.
	WaitingSince time.Time `cbor:"-"`
	// Order is the standing order that it named, once it has been given a Channel. It is neither stored nor mailed.
	Order ln.ShortID `cbor:"-"`
	// Retaken says that a disconnection has taken it back once, or that it may not wait for another reason. It is neither stored nor mailed.
	Retaken bool `cbor:"-"`
	// Quota is set for a forward from a public channel that is short of room. It is how many HTLCs from that channel
	// the payee may hold, and such a forward does not wait for a payee that is asleep.
	Quota uint16 `cbor:"15,keyasint,omitzero"`
}

// Bare reports whether it is an unsigned forward as format 5 stored them, with nothing but its origin.
func (o *Outgoing) Bare() bool { return o.Expiry == 0 && o.Origin[0] == OriginForward }

// Settled is an incoming HTLC with its preimage.
type Settled struct {
	Channel  ln.ShortID
	ID       uint64
	Amount   ln.Msat
	Expiry   uint32
	Preimage ln.Preimage
}

// Incoming is an HTLC that a peer has irrevocably committed to.
type Incoming struct {
	Channel ln.ShortID
	ID      uint64
	Amount  ln.Msat
	Hash    ln.Hash
	Expiry  uint32
	Onion   []byte
	// PathKey is set inside a blinded path.
	PathKey *curve.Point
	// Refuse has it failed as temporary: it is over the dust cap, or the channel is closing.
	Refuse bool
	// Asked says that its payer asks before each payment, and so has been refused already if the next channel is full.
	Asked bool
	// Quota is as in an Offer.
	Quota uint16
	// Oversized says that it is refused for its amount alone, so that waiting would not help.
	Oversized bool
	// OnTrust says that the peer could yet withhold the channel's funding, so it must not be forwarded.
	OnTrust bool
	// Seller is the peer, if the HTLC may pay only an invoice that has ordered a channel from that.
	Seller *ln.NodeID
	// Inherited says that it was loaded from a disk that may be old, so a later state may have forwarded it.
	Inherited bool
	// Abandoned says that it came as the node stopped, and must not be forwarded.
	Abandoned bool
	// ExtraFee is what the peer says that it has kept of the amount in the onion.
	ExtraFee ln.Msat
}

// Outcome is how an HTLC ended. Only one of Preimage, Reason, Malformed and Local is set.
type Outcome struct {
	_        struct{} `cbor:",toarray"`
	Preimage *ln.Preimage
	Reason   []byte
	// Malformed is the code of update_fail_malformed_htlc, which goes with OnionHash.
	Malformed uint16
	OnionHash [32]byte
	// Local says that the HTLC never reached the peer, or timed out on chain.
	Local *op.Error
	// OnChain marks a Local failure that came from a close. It is too late then to try another route.
	OnChain bool
	// Invoiced marks a Preimage that pays an invoice of ours. A forward may have the same hash.
	Invoiced bool
	// Split says that the invoice is paid in several parts.
	Split bool `cbor:"-"`
}

// Reversal is a part of a paid invoice that a close has lost. A negative Amount says that it was paid after all,
// and zero says that of a part that was only in doubt.
type Reversal struct {
	Hash   ln.Hash `cbor:"1,keyasint"`
	Amount ln.Msat `cbor:"2,keyasint"`
}

// Unclaimable is an unanswered HTLC whose money a close of its channel would not bring us.
type Unclaimable struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	ID      uint64     `cbor:"2,keyasint"`
	Hash    ln.Hash    `cbor:"3,keyasint"`
	// Claimed says that an earlier device of a wallet with a vault has claimed it on chain. No cluster sets it.
	Claimed bool `cbor:"20,keyasint,omitzero"`
}
