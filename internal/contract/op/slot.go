package op

import (
	"strings"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/slot"
)

// SlotOf returns the slot whose owner must answer a request. It returns false for one that any shard answers for itself.
func SlotOf(request any, d *slot.Directory) (slot.Slot, bool) {
	ofKey := func(key []byte) (slot.Slot, bool) { return d.OfKey(key), true }
	switch r := request.(type) {
	case *Keyed:
		return SlotOf(r.Request, d)
	case *Connect:
		return ofKey(r.Peer[:])
	case *Disconnect:
		return ofKey(r.Peer[:])
	case *RequestInvoice:
		return ofKey(r.Peer[:])
	case *PostMessage:
		return ofKey(r.Peer[:])
	case *OrderChannel:
		return ofKey(r.Peer[:])
	case *Pay:
		return ofKey(r.Hash[:])
	case *QuotePay:
		return ofKey(r.Pay.Hash[:])
	case *GetPayment:
		return ofKey(r.Hash[:])
	case *CancelInvoice:
		return ofKey(r.Hash[:])
	case *SettleInvoice:
		hash := r.Preimage.Hash()
		return ofKey(hash[:])
	case *AddInvoice:
		if r.Indexed() {
			return ofKey([]byte(r.Key))
		}
		return ofKey(r.Hash[:])
	case *GetInvoice:
		if r.Key != "" {
			return ofKey([]byte(r.Key))
		}
		return ofKey(r.Hash[:])
	case *BindKey:
		if strings.HasPrefix(r.Key, TwinMark) && r.Twin != "" {
			return ofKey([]byte(r.Twin))
		}
		return ofKey([]byte(r.Key))
	case *ClaimKey:
		return ofKey([]byte(r.Key))
	case *GetKeyUse:
		return ofKey([]byte(r.Key))
	case *FindKey:
		return ofKey([]byte(r.Key))
	case *ListChannels:
		if r.Alias == 0 && r.Peer != (ln.NodeID{}) {
			return ofKey(r.Peer[:])
		}
		return d.OfID(r.Alias)
	}
	return d.OfID(channelOf(request))
}

// channelOf returns zero for a request that names none.
func channelOf(request any) ln.ShortID {
	switch r := request.(type) {
	case *Close:
		return r.Channel
	case *ReadCommitments:
		return r.Channel
	case *SetPolicy:
		return r.Channel
	case *RequestSplice:
		return r.Channel
	case *CancelSplice:
		return r.Channel
	case *BumpSplice:
		return r.Channel
	case *ListSplices:
		return r.Channel
	case *QuoteSplice:
		return r.Request.Channel
	}
	return 0
}

// Misdirected returns a group's answer to a request that is another group's to answer, or nil.
func Misdirected(request any, d *slot.Directory) any {
	if len(d.Spans) == 1 && d.Owns(0) { // a phone need not hash
		return nil
	}
	if s, ok := SlotOf(request, d); ok && !d.Owns(s) {
		return &slot.WrongGroup{Slot: s, Map: d.Map}
	}
	return nil
}

// Indexed reports whether the invoice can be found by its key. It is then made by the owner of the key.
func (r *AddInvoice) Indexed() bool { return r.Key != "" && r.Preimage != nil }

// InvoiceElsewhere is what the owner of an idempotency key answers if another group owns the invoice's hash.
type InvoiceElsewhere struct {
	// Hash is that of the key's invoice, which a move has parted from it. If the key has none yet, Hash is zero, and
	// the caller must draw a preimage whose hash has the key's owner on the Map.
	Hash ln.Hash   `cbor:"1,keyasint,omitzero"`
	Map  *slot.Map `cbor:"2,keyasint"`
}

func (*InvoiceElsewhere) Error() string { return "the invoice's hash is on another shard than its key" }

func init() { codec.Register(codec.Messages{724: &InvoiceElsewhere{}}) }
