package chain

import (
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

func (c *Client) readFees(ctx context.Context) error {
	if c.fees.method == "" || time.Since(c.feesRead) < feePolls*c.poll {
		return nil
	}
	c.feesRead = time.Now()
	// Both calls answer in bitcoin per 1,000 virtual bytes.
	var smart struct{ FeeRate float64 }
	var result any = &smart
	if c.fees.method == "estimatefee" {
		result = &smart.FeeRate
	}
	if err := c.rpc.Call(ctx, result, c.fees.method, feeTarget); err != nil {
		return err
	}
	if smart.FeeRate <= 0 {
		return errors.New("the server has too little data for an estimate")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.feeRate = max(ln.SatPerVByte(min(smart.FeeRate*1e5, maxFeeRate)), ln.MinFeeRate)
	return nil
}
