package splicing

import (
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

var (
	errWaiting = errors.New("waiting for the wallet")
	errNoCoins = errors.New("the wallet cannot fund the splice")
	errUnripe  = fmt.Errorf("%w for the wallet's coins to be 3 blocks deep, and free", errPassing)
)

// share works out what the request, which may be nil, brings to a splice at that rate. It returns
// errWaiting while it asks the wallet for what is missing.
func (r *request) share(rate ln.FeeRate, common ln.Weight) (splice.Share, error) {
	if r == nil {
		s, _ := splice.Plan(0, nil, nil, rate, common)
		return s, nil
	}
	if r.Cancelling {
		return splice.Share{}, errRequestCancelled
	}
	if r.forbidden() {
		return splice.Share{}, errNotAllowed
	}
	if r.Inbound != 0 {
		return r.purchase(rate, common)
	}
	sp := r.sp
	if h := as[*hubSplice](sp); h != nil && r.draws() {
		if r.Sale == nil { // it pays as it was quoted
			common += bolt3.KeyInputWeight + bolt3.OutputWeight(bolt3.KeyOutput(curve.Point{}))
		} else if err := lsps.Inbound.Covered(r.Sale.Price.Msat(), rate); err != nil {
			return splice.Share{}, err
		}
		return r.draw(h.Roll, rate, splice.Draw(r.Amount, rate, common))
	}
	p, script := sp.purse, r.Script
	if r.Amount > 0 || len(script) == 0 {
		script = p.Script
	}
	inSettlement := r.Mode == op.SpliceAuto
	terms := &op.PriceSplice{Quote: op.SpliceQuote{InSettlement: inSettlement, FeeRate: rate}, Amount: r.Amount, Script: script, Common: common}
	if r.Total != 0 {
		terms.Total = r.Total - r.Returns.fees()
	}
	s, need := Plan(terms, p.Coins)
	switch {
	case need != nil && p.Refusal != "":
		if p.Passing && !inSettlement {
			r.retry.later(sp.node)
		}
		return s, takeRefusal(p)
	case need != nil && r.retry.pending(sp.node):
		return s, errUnripe
	case need != nil:
		need.SwapIn = r.SwapIn
		sp.purse.Ask(sp.host, *need)
		return s, errWaiting
	case script == nil:
		sp.purse.Ask(sp.host, wallet.Need{})
		return s, errWaiting
	}
	return s, r.checkFee(s)
}

func takeRefusal(p *base.Purse) error {
	refusal := p.Refusal
	if p.Refusal, p.Roll = "", 0; p.Passing {
		return errUnripe
	}
	return fmt.Errorf("%w: %s", errNoCoins, refusal)
}

func (r *request) checkFee(s splice.Share) error {
	if err := CheckFee(s.Fee, r.FeeLimit); err != nil {
		return errors.New(err.Message)
	}
	if r.Total != 0 && s.Delta < splice.MinOutput {
		return fmt.Errorf("its fee of %d sat is above the limit that its coins can pay", s.Fee)
	}
	if len(r.Returns) > 0 && s.Fee > r.feeLeft() {
		return fmt.Errorf("its fee of %d sat, with the %d that the return of its coins has cost, is above the limit of %d", s.Fee, r.Returns.fees(), r.FeeLimit)
	}
	return nil
}

// feeLeft is what the returns of its coins have left of its limit. It is never zero, which would mean no limit.
func (r *request) feeLeft() ln.Sat { return max(1, r.FeeLimit-r.Returns.fees()) }

// draws reports whether the request is a hub's splice-in in a settlement. With coins of their own, a settlement
// could hold only as many of those as the hub has coins.
func (r *request) draws() bool { return r.sp.node.Coordinator && r.settling() != nil && r.Amount > 0 }

// draw is share for such a request.
func (r *request) draw(roll uint64, rate ln.FeeRate, s splice.Share) (splice.Share, error) {
	sp, p := r.sp, r.sp.purse
	switch err := r.checkFee(s); {
	case err != nil:
		return s, err
	case p.Roll != roll:
		p.Roll, p.Ticket, p.Refusal = roll, sp.host.Serial(), ""
		report := &events.Report{Roll: roll, Channel: sp.host.Alias(), Draw: s.Drawn, Ticket: p.Ticket}
		if r.Sale != nil {
			report.MaxCoins = wallet.CoinsForSale(s.Drawn+splice.MinHubChange, r.Sale.Price, lsps.Inbound.Cost(rate), rate)
		}
		sp.host.Raise(report)
		return s, errWaiting
	case p.Ticket != 0:
		return s, errWaiting
	case p.Refusal != "":
		return s, takeRefusal(p)
	}
	s.Delta += r.Sale.price()
	return s, nil
}

// returnCoins gives the coins back as soon as no negotiation and no candidate can use them.
func (sp *Splicer) returnCoins() {
	p, r := sp.purse, sp.Request
	if p.Ticket == 0 && len(p.Coins) == 0 && p.Refusal == "" && p.Roll == 0 {
		return
	}
	inSettlement := r != nil && sp.part() != nil && sp.part().holds(r.ID)
	standard := r != nil && r.Mode != op.SpliceAuto && sp.host.Online()
	is := sp.host.Condition()
	closing := is.Closing && p.Ticket != 0 && !is.Gone
	if !inSettlement && !standard && !closing && !r.carried() && !sp.Displaced.carried() {
		sp.emptyPurse()
	}
}

func (sp *Splicer) emptyPurse() {
	*sp.purse = base.Purse{Script: sp.purse.Script}
	sp.host.Raise(&events.ReleaseCoins{})
}
