package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	// FeeTarget is the number of blocks within which an estimate aims to confirm.
	FeeTarget = 6
	// unknownFeeRate, in sat/vB, stands in until a server has an estimate. A node that refused to start without
	// one could not defend its channels.
	unknownFeeRate = 10
	// maxFeeRate is where bitcoind stops accepting transactions, in sat/vB.
	maxFeeRate = 10_000
	// feePolls is the number of polls between estimates.
	feePolls = 4
	// estimatePatience is how long a request for one is repeated at every poll.
	estimatePatience = time.Minute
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

// estimation is a request for an estimate that is under way. It has a goroutine of its own, so that a server which
// hangs on that call alone does not hold up the polls.
type estimation struct {
	asked time.Time
	done  chan struct{}
	rate  ln.FeeRate
	err   error
}

var errLateEstimate = errors.New("the server is slow to give an estimate")

// askEstimate waits for a new request, but only looks at an earlier one.
func (c *Client) askEstimate(ctx context.Context, now time.Time) (ln.FeeRate, error) {
	if e := c.estimation; e == nil || now.Sub(e.asked).Abs() > c.rpc.all[0].silence {
		e = &estimation{asked: now, done: make(chan struct{})}
		c.estimation = e
		go func() {
			defer close(e.done)
			e.rate, e.err = c.fees.estimate(ctx, c.rpc.Call)
		}()
		select {
		case <-e.done:
		case <-time.After(c.rpc.patience):
		}
	}
	select {
	case <-c.estimation.done:
		e := c.estimation
		c.estimation = nil
		return e.rate, e.err
	default:
		return 0, errLateEstimate
	}
}

// readFees guesses if no estimate can be had, and warns. It fails if it was cut short, as it is by a suspension.
func (c *Client) readFees(ctx context.Context) error {
	// By the wall clock, since the other stands still while a device sleeps.
	now := time.Now().Round(0)
	// An estimate is no newer than its server's blocks.
	active, _ := c.rpc.current()
	if c.fees.method == "" || now.Sub(c.feesRead).Abs() < feePolls*c.poll && active == c.feesFrom && c.tip.Height-maxLag <= c.feesAt {
		return nil
	}
	rate, err := c.askEstimate(ctx, now)
	if !c.greeted && HasCode(err, CodeNoMethod) {
		return fmt.Errorf("fees: the server lacks this call; use estimatesmartfee with bitcoind and estimatefee with btcd: %w", err)
	}
	if errors.Is(err, context.Canceled) {
		return err
	}
	last := c.feeRate
	if now.Sub(c.feesRead) > rateMemory {
		last = c.fees.initial
	}
	if err != nil {
		rate = c.estimateElsewhere(ctx)
	}
	market := &c.lookout.market
	if _, refused := errors.AsType[*RPCError](err); rate != 0 || market.others.Load() != 0 || refused || errors.Is(err, errNoEstimate) {
		c.feesAstray = time.Time{}
	} else if at := time.Now(); c.feesAstray.IsZero() || c.feesAstray.Before(c.lookout.Sight(at).Awake) {
		c.feesAstray = at
	}
	if !c.awaitsEstimate() {
		c.feesRead, c.feesFrom, c.feesAt = now, active, c.tip.Height
	}
	if had := market.own.Swap(int64(rate)) != 0; rate == 0 && (had || !c.greeted) {
		c.log.Warn("no chain server has a fee estimate", "last_sat_per_vbyte", last.SatPerVByte(), "error", err)
	} else if rate != 0 && !had && c.greeted {
		c.log.Info("there is a fee estimate again", "sat_per_vbyte", rate.SatPerVByte())
	}
	rate = cmp.Or(rate, ln.FeeRate(market.others.Load()))
	backlog := c.backlog
	if rate != 0 {
		backlog = 0
	} else if c.feesAstray.IsZero() && now.Sub(c.backlogRead).Abs() >= backlogPolls*c.poll {
		backlog, c.backlogRead = c.readBacklog(ctx), now
	}
	c.lookout.Guess(rate == 0)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.feeRate, c.backlog = cmp.Or(rate, c.prices.guess(c.tip.Height), last), backlog
	return nil
}

// awaitsEstimate reports whether it is too soon to conclude that a server which has not answered has none.
func (c *Client) awaitsEstimate() bool {
	return !c.feesAstray.IsZero() && time.Since(c.feesAstray) < estimatePatience
}

// estimateElsewhere returns zero if no other server has one either.
func (c *Client) estimateElsewhere(ctx context.Context) ln.FeeRate {
	ctx, cancel := context.WithTimeout(ctx, c.rpc.patience/2)
	defer cancel()
	for _, other := range c.rpc.standby() {
		var info struct{ Blocks int32 }
		if other.Call(ctx, &info, "getblockchaininfo") != nil || c.tip.Height-maxLag > info.Blocks {
			continue
		}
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
	// The mode is named because its default changed in Bitcoin Core 28.
	result, params := any(&smart), []any{FeeTarget, "economical"}
	if f.method == "estimatefee" {
		result, params = &smart.FeeRate, params[:1]
	}
	if err := ask(ctx, result, f.method, params...); err != nil {
		return 0, err
	}
	if smart.FeeRate <= 0 {
		return 0, errNoEstimate
	}
	return EstimatedRate(smart.FeeRate), nil
}

// EstimatedRate converts a server's estimate, in bitcoin per 1,000 virtual bytes, and keeps it to the rates that relay.
func EstimatedRate(estimate float64) ln.FeeRate {
	return max(ln.SatPerVByte(min(estimate*1e5, maxFeeRate)), ln.MinFeeRate)
}

// InitialRate returns the rate that a Source with this Config.Fees begins with, and whether estimates are to replace it.
func InitialRate(setting string) (rate ln.FeeRate, floating bool, err error) {
	fees, err := parseFees(setting)
	return fees.initial, fees.method != "", err
}
