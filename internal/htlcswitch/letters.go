package htlcswitch

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/payer"
)

// Letter is what one shard's Switch says to another's.
//
//sumtype:decl
type Letter interface{ betweenSwitches() }

// The letters are part, orderedPart, naming, lostForward, lostPayer, staleTimeout, the errands and these.
type (
	// offer goes to the shard of the channel that is to carry it.
	offer struct{ htlc.Offer }
	// resolution goes to the shard of an incoming HTLC.
	resolution struct {
		HTLC    htlcID
		Outcome htlc.Outcome
		// Amount and Fee are set once for each settled forward, and not in a repeat.
		Amount, Fee ln.Msat
		Voucher     voucher
	}
	// result goes to the shard of one of our own payments.
	result struct {
		_       struct{} `cbor:",toarray"`
		Attempt attemptID
		Outcome htlc.Outcome
	}
	// paidResult is a result with a voucher.
	paidResult struct {
		Result  result  `cbor:"1,keyasint"`
		Voucher voucher `cbor:"2,keyasint"`
	}
	// void takes the place of an offer that has no reason left to be made.
	void struct{}
	// recalled answers a recall.
	recalled htlc.Recalled
	// reversal, unclaimable and untold go to the shard of an invoice.
	reversal    htlc.Reversal
	unclaimable htlc.Unclaimable
	untold      htlc.Unclaimable
	// outdated and overridden go to every shard.
	outdated   struct{}
	overridden struct {
		Slots slot.Set `cbor:"1,keyasint,omitempty"`
		// Asks is for an overrideHeard in answer. Both came with format 8.
		Asks bool `cbor:"2,keyasint,omitzero"`
	}
)

func (*offer) betweenSwitches()        {}
func (*void) betweenSwitches()         {}
func (*part) betweenSwitches()         {}
func (*resolution) betweenSwitches()   {}
func (*result) betweenSwitches()       {}
func (*paidResult) betweenSwitches()   {}
func (*recall) betweenSwitches()       {}
func (*recalled) betweenSwitches()     {}
func (*unsealed) betweenSwitches()     {}
func (*describe) betweenSwitches()     {}
func (*untold) betweenSwitches()       {}
func (*outdated) betweenSwitches()     {}
func (*overridden) betweenSwitches()   {}
func (*lostForward) betweenSwitches()  {}
func (*lostClaim) betweenSwitches()    {}
func (*publicNaming) betweenSwitches() {}
func (*lostPayer) betweenSwitches()    {}
func (*naming) betweenSwitches()       {}
func (*reversal) betweenSwitches()     {}
func (*unclaimable) betweenSwitches()  {}

func init() {
	codec.Register(codec.Messages{
		320: &offer{},
		321: &part{},
		322: &resolution{},
		323: &result{},
		324: &naming{},
		325: &reversal{},
		326: &unclaimable{},
		327: &forwardStub{},
		328: &void{},
		329: &recall{},
		330: &recalled{},
		331: &unsealed{},
		332: &describe{},
		333: &untold{},
		334: &outdated{},
		335: &overridden{},
		336: &lostForward{},
		337: &lostPayer{},
		338: &staleTimeout{},
		722: &lostClaim{},
		723: &publicNaming{},
		825: &paidResult{},
		840: &termedPart{},
		841: &taggedKeysend{},
	})
}

// Receive handles a letter.
func (sw *Switch) Receive(from group.Index, letter Letter) {
	switch l := letter.(type) {
	case *offer:
		sw.endIfRefused(&l.Offer, sw.admitOffer(&l.Offer))
	case *void:
	case *naming:
		sw.keepName(l)
	case *publicNaming:
		sw.keepName((*naming)(l))
	case *laneFull:
		sw.hearOfFullLane(l)
	case *part:
		sw.receiveIfSeeing(l, partTerms{})
	case *termedPart:
		sw.receiveIfSeeing(l.Part, l.Terms)
	case *taggedKeysend:
		sw.checkTag(l)
	case *resolution:
		sw.clearer.redeem(l.Voucher, sw.slotOf(l.HTLC.Channel), htlc.PaymentID{}, func() { sw.carrier.resolve(from, l) })
	case *secondCopy:
		sw.carrier.keep(l.Origin, &l.Preimage)
	case *lateCopy:
		sw.carrier.keep(l.Origin, &l.Preimage)
	case *repeatedOffer:
		sw.lostOffers.take(l)
	case *unknownChannel:
		sw.lostOffers.watch(l.HTLC)
	case *recall:
		sw.errands = append(sw.errands, l)
	case *unsealed:
		sw.errands = append(sw.errands, l)
	case *describe:
		sw.errands = append(sw.errands, l)
	case *recalled:
		sw.channels.Recalled((*htlc.Recalled)(l))
	case *reversal:
		sw.Reverse((*htlc.Reversal)(l))
	case *settleCheck:
		sw.giveVerdict(l)
	case *settleVerdict:
		sw.takeVerdict(l)
	case *unclaimable:
		sw.Withdraw((*htlc.Unclaimable)(l))
	case *untold:
		sw.Disown((*htlc.Unclaimable)(l))
	case *outdated:
		sw.beginReview()
	case *overridden:
		sw.beginSeeking()
		sw.carrier.beginRepeating(l.Slots)
		sw.lostOffers.hear(l)
		sw.MayBeRestored()
	case *overrideHeard:
		sw.lostOffers.list(l.By)
	case *partResult:
		id := htlc.ReadPart(l.Origin).Of
		at, _ := ofPayment(sw.cfg.Slots, id)
		sw.clearer.redeem(l.Voucher, at, id, func() { sw.carrier.result(l) })
	case *partInquiry:
		sw.carrier.inquiries = append(sw.carrier.inquiries, payer.Inquiry(*l))
	case *partReply:
		sw.payer.Reply(payer.Inquiry(*l))
	case *lostForward:
		sw.keepLostForward(*l)
	case *lostClaim:
		sw.keepLostForward(lostForward(*l))
	case *staleTimeout:
		sw.keepTimeout(l)
	case *lostPayer:
		sw.matchLostPayer(l)
	case *result:
		sw.attemptEnded(l.Attempt, l.Outcome)
	case *paidResult:
		at, _ := l.Addressee(sw.cfg.Slots)
		sw.clearer.redeem(l.Voucher, at, htlc.PaymentID{}, func() { sw.Receive(from, &l.Result) })
	}
}

// Offer takes an HTLC that has waited for one of this shard's channels, parked or with an order.
func (sw *Switch) Offer(o *htlc.Offer) { sw.endIfRefused(o, sw.offerHere(o)) }

func (sw *Switch) endIfRefused(o *htlc.Offer, refusal *op.Error) {
	switch {
	case refusal == nil:
	case o.Origin[0] == htlc.OriginForward:
		sw.forwardEnded(o, htlc.Outcome{Local: refusal}, o.Channel)
	default:
		sw.Resolved(o, htlc.Outcome{Local: refusal})
	}
}

// ChannelOf guesses which channel a packed letter is for. The two letters of a forward begin with it.
func ChannelOf(letter []byte) ln.ShortID { return ln.ShortID(codec.FirstNumber(letter)) }
