package op

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// MaxListedHTLCs bounds an answer to ListHTLCs.
const MaxListedHTLCs = 200

// ListHTLCs asks a shard for the HTLCs in flight that have one of the hashes, or are on one of the channels.
type ListHTLCs struct {
	Hashes   []ln.Hash    `cbor:"1,keyasint"`
	Channels []ln.ShortID `cbor:"2,keyasint"`
}

// Wants reports whether an HTLC matches.
func (r *ListHTLCs) Wants(channel ln.ShortID, hash ln.Hash) bool {
	return slices.Contains(r.Channels, channel) || slices.Contains(r.Hashes, hash)
}

// HTLCs answers ListHTLCs.
type HTLCs struct {
	HTLCs []HTLC `cbor:"1,keyasint"`
	// Incomplete says that some may be missing.
	Incomplete bool `cbor:"2,keyasint"`
}

// HTLCStatus says what an HTLC in flight waits for.
type HTLCStatus string

// The statuses.
const (
	// HTLCHeld is not offered yet, since its payee is asleep or its channel full.
	HTLCHeld HTLCStatus = "held"
	// HTLCPending has no outcome.
	HTLCPending HTLCStatus = "pending"
	// HTLCSettling and HTLCFailing have an outcome that the peer has yet to sign for.
	HTLCSettling HTLCStatus = "settling"
	HTLCFailing  HTLCStatus = "failing"
	// HTLCOnChain is in a channel that is being force-closed.
	HTLCOnChain HTLCStatus = "on_chain"
)

// HTLC is one that is in flight.
type HTLC struct {
	Hash     ln.Hash    `cbor:"1,keyasint"`
	Channel  ln.ShortID `cbor:"2,keyasint"`
	Peer     ln.NodeID  `cbor:"3,keyasint"`
	Online   bool       `cbor:"4,keyasint"`
	Incoming bool       `cbor:"5,keyasint"`
	Amount   ln.Msat    `cbor:"6,keyasint"`
	Expiry   uint32     `cbor:"7,keyasint"`
	Status   HTLCStatus `cbor:"8,keyasint"`
	// Since is when it was added. It is zero for one that is held.
	Since time.Time `cbor:"9,keyasint,omitzero"`
	// Older says that it was there already when the shard's leader began, at Since.
	Older bool `cbor:"10,keyasint"`
}

func init() { codec.Register(codec.Messages{3900: &ListHTLCs{}, 3901: &HTLCs{}}) }
