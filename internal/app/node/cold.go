package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/treasury"
)

// checkAllowed refuses a call at once. The group that would sign checks again.
func (n *Node) checkAllowed(script []byte) error {
	if err := n.cfg.AllowedScripts.Check(script); err != nil {
		return err
	}
	return nil
}

const (
	sweepEvery    = 5 * time.Second
	sweepPatience = time.Minute
	// A surplus in many coins costs more than the fee limit, or fits in no transaction, and so is halved until it fits.
	sweepHalvings = 16
)

// keepSweeping carries out the treasury's rule for a surplus, on the machine that leads the control group. It tries once in each block.
func (n *Node) keepSweeping(ctx context.Context) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for tried := int32(-1); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if n.LeadsControl() {
			tried = n.sweep(ctx, tried)
		}
	}
}

// sweep returns the height of the last try.
func (n *Node) sweep(ctx context.Context, tried int32) int32 {
	ctx, cancel := context.WithTimeout(ctx, sweepPatience)
	defer cancel()
	w, surplus, err := n.surplus(ctx)
	if err != nil || w.Stale != "" || w.Height == tried || surplus == 0 {
		return tried
	}
	var sent *op.Withdrawn
	for part := range sweepHalvings {
		// The key keeps two leaders from both sweeping the same part in one block.
		sent, err = n.Withdraw(ctx, &op.Withdraw{
			Key: fmt.Sprintf("treasury-sweep-%d-%d", w.Height, part), Script: n.cfg.Sweep.Script, Amount: surplus >> part, FeeLimit: n.cfg.Treasury.FeeLimit,
		})
		if !lessMayDo(err) || surplus>>(part+1) < treasury.MinSweep {
			break
		}
	}
	if err != nil {
		n.cfg.Log.Warn("the wallet's surplus is not swept in this block", "error", err)
	} else {
		n.cfg.Log.Info("swept the wallet's surplus", "amount_sat", sent.Amount, "txid", sent.TxID.String())
	}
	return w.Height
}

// surplus returns the wallet, and what the treasury's rule would send of it.
func (n *Node) surplus(ctx context.Context) (*op.Wallet, ln.Sat, error) {
	sweeps := len(n.cfg.Sweep.Script) > 0
	w, err := n.GetWallet(ctx, &op.GetWallet{WithKept: sweeps && format.Has(format.KeptMoney)})
	if err != nil || !sweeps {
		return w, 0, err
	}
	return w, n.cfg.Sweep.Surplus(w.Spendable - w.Kept), nil
}

// lessMayDo reports whether a withdrawal was refused for its amount. Until the wallet says what it keeps, halving for a lack of
// funds would take what the rule is to leave.
func lessMayDo(err error) bool {
	refusal, ok := errors.AsType[*op.Error](err)
	return ok && (refusal.Field == "fee_limit_sat" || refusal.Code == op.InsufficientFunds && format.Has(format.KeptMoney))
}
