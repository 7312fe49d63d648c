package splicing

import (
	"cmp"
	"fmt"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Plan works out a share from the coins, or says what more the wallet must give. A quote, the
// admission of a request and its execution all come through here.
func Plan(p *op.PriceSplice, coins []wallet.Coin) (splice.Share, *wallet.Need) {
	script := p.Script
	if len(script) == 0 {
		script = bolt3.KeyOutput(curve.Point{}) // as large as the one that the wallet will give
	}
	plan, amount, need := splice.Plan, p.Amount, NeedOf(p)
	if p.Total != 0 { // which pays for its coins' weight
		plan, amount, need.FeeRate = splice.PlanTotal, p.Total, 0
	}
	share, short := plan(amount, script, coins, p.Quote.FeeRate, p.Common)
	if short == 0 {
		return share, nil
	}
	need.Amount = short
	return share, &need
}

// NeedOf says what kind of coins a splice-in can use.
func NeedOf(p *op.PriceSplice) wallet.Need {
	need := wallet.Need{FeeRate: p.Quote.FeeRate, WithPrevTx: !p.Quote.InSettlement}
	if p.Quote.InSettlement {
		need.MaxCoins = splice.MaxCoins
	}
	return need
}

// CheckFee holds a fee to a limit, unless that is zero.
func CheckFee(fee, limit ln.Sat) *op.Error {
	if limit != 0 && fee > limit {
		return op.BadField("fee_limit_sat", "its fee of %d sat is above the limit of %d", fee, limit)
	}
	return nil
}

// Quote checks a request without making it, and says what the wallet must know to price it. It
// leaves out the default fee limit, since a quote is how a caller learns to name a higher one.
func (sp *Splicer) Quote(r *op.RequestSplice) (*op.PriceSplice, *op.Error) {
	p := sp.price(r)
	switch {
	case r.AllIn && p.Quote.InSettlement && sp.isHub():
		return p, op.BadField("all", "would leave a hub nothing to pay for the settlement; name an amount, or use the mode now")
	case r.AllIn: // the rest is checked once the wallet has sized it
		return p, sp.checkPriced(r)
	}
	_, err := sp.admit(r, p)
	return p, cmp.Or(err, sp.checkPaidFor(r), sp.checkPriced(r))
}

// checkPaidFor keeps coins out of a channel that carries nothing, and that its seller is going to close.
// The seller knows what it is owed. The buyer can only infer it, and so needs more signs.
func (sp *Splicer) checkPaidFor(r *op.RequestSplice) *op.Error {
	if r.Amount > 0 && sp.host.Condition().Unpaid && (sp.terms.Opener || sp.isMember() && sp.commits.Paid().Ours == 0) {
		return op.Errorf(op.Conflict, "channel %v has not been paid for, and the hub will close it unless an invoice with buy_channel does that", sp.host.Alias())
	}
	return nil
}

// checkPriced refuses an answer that would rest on the market's rate while that is unknown.
func (sp *Splicer) checkPriced(r *op.RequestSplice) *op.Error {
	named := r.FeeRate != 0 && r.Mode != op.SpliceJoin && (r.Mode != op.SpliceAuto || !sp.Settles)
	if sp.node.Unpriced && !named {
		return op.Errorf(op.Unavailable, "the market's fee rate is unknown until a chain server answers; try again then")
	}
	if r.All && sp.Unlocked() > 0 {
		return op.ErrUnlocked
	}
	return nil
}

// Admit is Quote for a request that is about to be made.
func (sp *Splicer) Admit(r *op.RequestSplice) (*op.PriceSplice, *op.Error) {
	p, _, err := sp.admitWithDefault(r)
	p.At = sp.node.Now
	return p, cmp.Or(err, sp.checkPaidFor(r))
}

func (sp *Splicer) admitWithDefault(r *op.RequestSplice) (p *op.PriceSplice, fee ln.Sat, err *op.Error) {
	p = sp.price(r)
	if r.FeeLimit == 0 {
		p.FeeLimit = op.DefaultChainFeeLimit(cmp.Or(r.Inbound, r.Amount))
	}
	fee, err = sp.admit(r, p)
	return p, fee, err
}

// price sets the terms of a request at the market's rate. One that names its limit and does not set the
// rate itself waits for a rate that is within it, so the limit is no reason to refuse it now.
func (sp *Splicer) price(r *op.RequestSplice) *op.PriceSplice {
	p := &op.PriceSplice{Channel: sp.host.Alias(), Amount: r.Amount, Script: r.Script, AllIn: r.AllIn, Total: r.Total}
	rate := sp.node.Surely()
	switch {
	case r.Mode == op.SpliceAuto && sp.Settles:
		p.Quote.InSettlement, p.Common = true, splice.ChannelWeight
	case r.Mode != op.SpliceJoin:
		p.Common, p.FeeLimit, rate = sp.initiatorWeight(), r.FeeLimit, cmp.Or(r.FeeRate, rate)
	}
	p.Quote.FeeRate = max(rate, ln.MinFeeRate)
	return p
}

// leastFee is what a splice pays if one coin funds it exactly.
func leastFee(p op.PriceSplice) ln.Sat {
	p.Total = 0
	share, need := Plan(&p, nil)
	if need != nil {
		return need.Amount - p.Amount + p.Quote.FeeRate.Fee(bolt3.KeyInputWeight)
	}
	return share.Fee
}

// admit refuses what could not be carried out on those terms, but for the wallet's part, and returns the fee.
func (sp *Splicer) admit(r *op.RequestSplice, p *op.PriceSplice) (ln.Sat, *op.Error) {
	if err := sp.node.Allowed.Check(r.Script); err != nil {
		return 0, err
	}
	switch status := sp.host.Condition().Status; {
	case status != op.ChannelOpen:
		return 0, op.Errorf(op.Conflict, "channel %v is %s", sp.host.Alias(), status)
	case !sp.terms.Splices:
		return 0, op.Errorf(op.Unsupported, "the peer of channel %v does not support splicing", sp.host.Alias())
	case r.All: // it could not be Sized
		return 0, sp.checkPriced(r)
	case len(sp.Payouts) >= MaxPayouts:
		return 0, op.Errorf(op.Conflict, "channel %v has %d unfinished splices, which is the limit", sp.host.Alias(), 1+MaxPayouts)
	case sp.Request != nil && !sp.mayQueue(r) && !sp.mayDisplace(r):
		return 0, op.Errorf(op.Conflict, "channel %v has an unfinished splice", sp.host.Alias())
	case r.Inbound != 0 && !sp.isMember():
		return 0, op.Errorf(op.Unsupported, "the peer of channel %v is not our hub", sp.host.Alias())
	case max(r.Amount, -r.Amount, r.Inbound) < splice.MinOutput:
		return 0, op.BadField("amount_sat", "a splice moves at least %d sat", splice.MinOutput)
	case r.Amount < 0 && len(r.Script) > 0 && !splice.Relays(wire.TxOut{Value: int64(-r.Amount), PkScript: r.Script}):
		return 0, op.BadField("address", "a splice cannot pay this kind of address")
	case len(r.Script) > 0 && !txscript.IsWitnessProgram(r.Script) && !sp.Settles && !sp.Withdraws:
		// Only spliced has either feature. BOLT 2 lets any other peer abort over such an output.
		return 0, op.BadField("address", "must be a segwit address, since the peer runs another implementation")
	}
	if err := sp.checkLink(); err != nil && !p.Quote.InSettlement && r.Mode != op.SpliceJoin {
		return 0, err
	}
	cheapest := *p
	cheapest.Quote.FeeRate = ln.MinFeeRate
	fee := leastFee(*p)
	if err := cmp.Or(CheckFee(fee, p.FeeLimit), CheckFee(leastFee(cheapest), r.FeeLimit)); err != nil {
		return 0, err
	}
	fee = min(fee, cmp.Or(r.FeeLimit, fee))
	if err := sp.couldAfford(r.Amount-sp.promised(), fee, p.Quote.InSettlement); err != nil {
		return 0, &op.Error{Code: op.InsufficientFunds, Field: "amount_sat", Message: err.Error()}
	}
	return fee, nil
}

// couldAfford is the check on our balance that a splice must pass, at the best that the payments in
// flight can turn out: those that are not yet paid come back.
func (sp *Splicer) couldAfford(amount, fee ln.Sat, inSettlement bool) error {
	best := sp.commits.Paid()
	if amount > 0 {
		return sp.checkOwnDelta(amount, best, inSettlement)
	}
	if err := sp.checkOwnDelta(amount-fee, best, inSettlement); err != nil {
		return fmt.Errorf("with its fee of %d sat, %w", fee, err)
	}
	return nil
}
