package splicing

import (
	"bytes"
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/splice"
)

// This file is the purchase of inbound capacity. The member's request takes the price out of its balance, and
// the hub answers it with a splice-in of its own that gains the price. One transaction holds both or neither.

// sale ties a hub's request to the member's. Its methods take a nil one.
type sale struct {
	Request uint64 `cbor:"1,keyasint"`
	Inbound ln.Sat `cbor:"2,keyasint"`
	Price   ln.Sat `cbor:"3,keyasint"`
}

func saleFor(r *peerRequest) sale { return sale{Request: r.ID, Inbound: r.Inbound, Price: -r.Amount} }

func (s *sale) price() ln.Sat {
	if s == nil {
		return 0
	}
	return s.Price
}

// withdrawn reports whether the member no longer asks for it.
func (s *sale) withdrawn(sp *Splicer) bool {
	return s != nil && (sp.PeerRequest == nil || *s != saleFor(sp.PeerRequest))
}

// noteSale takes a candidate that has locked. A push comes with spare capacity, which its fee has paid for.
func (sp *Splicer) noteSale(k *Candidate) {
	if r := sp.Request; r != nil && r.ID == k.Request && (r.Sale != nil || r.Push.Amount > 0) {
		sp.SoldAt = k.ConfirmedAt
	}
}

// CapacityPromised reports whether a hub has sold capacity in the channel within the lifetime that its quotes promise.
func (sp *Splicer) CapacityPromised() bool {
	return sp.SoldAt != 0 && chain.Depth(sp.SoldAt, sp.node.Height) < lsps.Lifetime
}

// ownRequestDue and peerRequestDue report whether the hub's next roll call would hold that request.
func (sp *Splicer) ownRequestDue() bool {
	return sp.Request.settling() != nil && !sp.Request.Sale.withdrawn(sp)
}

func (sp *Splicer) peerRequestDue() bool {
	switch r := sp.PeerRequest; {
	case r == nil:
		return false
	case r.Inbound == 0:
		return true
	case sp.Request == nil:
		return sp.checkSale(r) == nil
	}
	return sp.Request.Sale != nil && !sp.Request.Sale.withdrawn(sp)
}

// purchaseIsBehind reports whether the member buys capacity while the hub's one request is taken by something else.
func (sp *Splicer) purchaseIsBehind() bool {
	return sp.PeerRequest != nil && sp.PeerRequest.Inbound != 0 && sp.Request != nil && sp.Request.Sale == nil
}

const behindHub = "waiting for another splice of this channel, which the hub has requested"

func admittedKey(peer ln.NodeID) []byte { return append([]byte(keyspace.AdmittedPeers), peer[:]...) }

// AdmitBuyer notes that a peer has shown the seller's token, as it does for the price before each purchase. The request has no room for one.
func AdmitBuyer(node *base.Node, peer ln.NodeID) {
	if !admitted(node, peer) {
		node.Store.Put(admittedKey(peer), tokenDigest(node, peer))
	}
}

func admitted(node *base.Node, peer ln.NodeID) bool {
	return node.Sell.Admits(peer, "") || bytes.Equal(node.Store.Get(admittedKey(peer)), tokenDigest(node, peer))
}

func tokenDigest(node *base.Node, peer ln.NodeID) []byte {
	digest := node.Ring.Secret("seller's token", []byte(node.Sell.TokenFor(peer)))
	return digest[:]
}

// checkSale says why the hub would not sell what a request buys, if it buys anything.
func (sp *Splicer) checkSale(r *peerRequest) error {
	if r.Inbound == 0 {
		return nil
	}
	switch err := sp.checkPrice(r); {
	case err != nil:
		return err
	case sp.host.Condition().Unpaid:
		return errors.New("the channel has not been paid for, and carries nothing until an invoice with buy_channel has done that")
	case r.Unadmitted:
		return errors.New("it was not asked for with the hub's token")
	case (-r.Amount).Msat() > sp.commits.Paid().Theirs:
		return errors.New("its balance cannot pay for that capacity")
	}
	return sp.node.Accept.CheckSize(sp.host.Funding().Capacity+r.Inbound, 1)
}

// checkPrice holds a purchase to the hub's present terms, unless it met those of its own day and the hub still sells.
func (sp *Splicer) checkPrice(r *peerRequest) error {
	if r.Priced && sp.node.Sell != nil {
		return nil
	}
	price, err := sp.node.Sell.Price(r.Inbound)
	if err == nil && -r.Amount < price {
		return fmt.Errorf("that capacity costs %d sat", price)
	}
	return err
}

// prepareSale makes the hub's request when the roll is called. Until then the wallet keeps nothing for it, since
// asking costs a member nothing.
func (sp *Splicer) prepareSale() {
	r := sp.PeerRequest
	if !sp.peerRequestDue() || r.Inbound == 0 || sp.Request != nil {
		return
	}
	sp.returnCoins()
	id := sp.host.Serial()
	sp.Request = &request{
		Splice: op.Splice{Key: fmt.Sprintf("sale %v-%d", sp.host.Alias(), id), Channel: sp.host.Alias(), Amount: r.Inbound, FeeLimit: op.DefaultChainFeeLimit(r.Inbound), Created: sp.node.Date()},
		ID:     id, Sale: new(saleFor(r)), sp: sp,
	}
}

// bought is what a roll call for that request adds to the hub's balance at our own wish.
func (r *request) bought(id uint64) ln.Sat {
	if r == nil || r.ID != id || r.Inbound == 0 {
		return 0
	}
	return r.Inbound - r.Amount
}

// purchase is the member's share. It has no output, since the price stays in the channel.
func (r *request) purchase(rate ln.FeeRate, common ln.Weight) (splice.Share, error) {
	s, _ := splice.Plan(0, nil, nil, rate, common)
	s.Delta += r.Amount
	return s, r.checkFee(s)
}
