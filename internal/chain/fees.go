package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"harborlane.example/spliced/internal/ln"
)

const (
	// feeTarget is the number of blocks within which an estimate aims to confirm.
	feeTarget = 6
	// unknownFeeRate, in sat/vB, stands in until a server has an estimate. A node that refused to start without
	// one could not defend its channels.
	unknownFeeRate = 10
	// maxFeeRate is where bitcoind stops accepting transactions, in sat/vB.
	maxFeeRate = 10_000
	// feePolls is the number of polls between estimates.
	feePolls = 4
)

// feeSource has no method if the rate is fixed.
type feeSource struct {
	method  string
	initial ln.FeeRate
}

func parseFees(setting string) (feeSource, error) {
	setting = strings.TrimSpace(setting)
	switch setting {
	case "", "estimatesmartfee":
		return feeSource{"estimatesmartfee", ln.SatPerVByte(unknownFeeRate)}, nil
	case "estimatefee":
		return feeSource{setting, ln.SatPerVByte(unknownFeeRate)}, nil
	}
	rate, err := strconv.ParseFloat(setting, 64)
	if err == nil && rate >= 1 && rate <= maxFeeRate {
		return feeSource{initial: max(ln.SatPerVByte(rate), ln.MinFeeRate)}, nil
	}
	return feeSource{}, fmt.Errorf("chain fees: must be estimatesmartfee, estimatefee or a rate from 1 to %d sat/vB, not %q", maxFeeRate, setting)
}

// readFees keeps the last estimate if none can be had, and warns. It fails if it was cut short, as it is by a suspension.
func (c *Client) readFees(ctx context.Context) error {
	// By the wall clock, since the other stands still while a device sleeps.
	now := time.Now().Round(0)
	if c.fees.method == "" || now.Sub(c.feesRead).Abs() < feePolls*c.poll {
		return nil
	}
	rate, err := c.fees.estimate(ctx, c.rpc.Call)
	if !c.greeted && HasCode(err, CodeNoMethod) {
		return fmt.Errorf("fees: the server lacks this call; use estimatesmartfee with bitcoind and estimatefee with btcd: %w", err)
	}
	if errors.Is(err, context.Canceled) {
		return err
	}
	c.feesRead = now
	if err != nil {
		rate = c.estimateElsewhere(ctx)
	}
	if rate == 0 && !c.guessing {
		c.log.Warn("no chain server has a fee estimate", "assuming_sat_per_vbyte", c.feeRate.SatPerVByte(), "error", err)
	} else if rate != 0 && c.guessing {
		c.log.Info("there is a fee estimate again", "sat_per_vbyte", rate.SatPerVByte())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.feeRate, c.guessing = cmp.Or(rate, c.feeRate), rate == 0
	return nil
}

// estimateElsewhere returns zero if no other server has one either.
func (c *Client) estimateElsewhere(ctx context.Context) ln.FeeRate {
	ctx, cancel := context.WithTimeout(ctx, c.rpc.patience)
	defer cancel()
	for _, other := range c.rpc.standby() {
		if rate, err := c.fees.estimate(ctx, other.Call); err == nil {
			return rate
		}
	}
	return 0
}

var errNoEstimate = errors.New("the server has too little data for an estimate")

func (f feeSource) estimate(ctx context.Context, ask func(ctx context.Context, result any, method string, params ...any) error) (ln.FeeRate, error) {
	// Both calls answer in bitcoin per 1,000 virtual bytes.
	var smart struct{ FeeRate float64 }
	var result any = &smart
	if f.method == "estimatefee" {
		result = &smart.FeeRate
	}
	if err := ask(ctx, result, f.method, feeTarget); err != nil {
		return 0, err
	}
	if smart.FeeRate <= 0 {
		return 0, errNoEstimate
	}
	return max(ln.SatPerVByte(min(smart.FeeRate*1e5, maxFeeRate)), ln.MinFeeRate), nil
}
