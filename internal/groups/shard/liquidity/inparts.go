package liquidity

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
)

// A hub cannot split an HTLC. If a wallet's channels have room for a payment only together, and its id is forParts, the hub passes
// on the parts that fit and refuses those that do not, so that the payer splits them. It sells room if the channels lack it, or
// the payer will not split. See journal/one-idea-of-room.md.

// maxSplitAsks bounds the payments that a shard remembers having refused.
const maxSplitAsks = 4096

// splitAsk is the first HTLC of a payment that was refused for its size, and how often it has been.
type splitAsk struct {
	amount ln.Msat
	count  int
}

var errSplit = op.Errorf(op.InsufficientFunds, "the payee's channels have room for this payment only in smaller parts")

// due is what must still reach a standing order's wallet, and whether that is to go over several channels. One answer serves the
// parts that fit and those that do not, or some would go ahead of others that buy room.
func (s *Seller) due(peer ln.NodeID, offer *htlc.Outgoing) (amount ln.Msat, inParts bool) {
	total, inParts := amountIn(offer.Channel), isForParts(offer.Channel)
	if o := s.orders.orderOf(offer); o != nil && o.Amount != 0 { // The wallet has agreed to buy.
		total, inParts = o.Amount, false
	}
	amount = max(total-s.heldBy(peer, offer.Hash), offer.Amount)
	return amount, inParts && amount <= op.ReachableInParts(s.roomOf(peer))
}

// maxFilled is how many channels a payer can be counted on to fill. Halving for more can use up its parts, and it would then hang.
const maxFilled = 5

// roomOf adds up what a peer's roomiest channels can be sent.
func (s *Seller) roomOf(peer ln.NodeID) (sum ln.Msat) {
	var rooms []ln.Msat
	for _, e := range s.shard.ChannelsOf(peer) {
		rooms = append(rooms, e.SoonSpendable())
	}
	slices.Sort(rooms)
	for _, room := range rooms[max(0, len(rooms)-maxFilled):] {
		sum += room
	}
	return sum
}

// asksToSplit takes an offer that no channel has room for. A payer that comes back with the whole amount after both hints cannot split.
func (s *Seller) asksToSplit(offer *htlc.Outgoing) bool {
	standing := s.standingOrder(offer.Channel)
	if standing == nil || offer.Doubtful || s.orders.orderOf(offer) != nil {
		return false
	}
	if _, inParts := s.due(standing.Peer, offer); !inParts {
		return false
	}
	if !htlc.IsPlainForward(offer.Origin) { // Our own payer splits.
		return true
	}
	if offer.Amount < amountIn(offer.Channel) || s.heldBy(standing.Peer, offer.Hash) > 0 { // It has split already, often into equal parts.
		return true
	}
	id := paymentID{standing.ID, offer.Hash}
	ask, known := s.splitAsks[id]
	if !known && (s.splitAsks == nil || len(s.splitAsks) >= maxSplitAsks) {
		s.splitAsks = map[paymentID]splitAsk{}
	}
	if known && ask.amount != offer.Amount {
		return true
	}
	s.splitAsks[id] = splitAsk{offer.Amount, ask.count + 1}
	return ask.count < 2
}
