package chain

import (
	"context"
	"errors"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
)

const (
	// misdated is how many blocks may be dated too early: two hours' worth.
	misdated = 12
	// quickestPace is far quicker than Bitcoin has ever kept up.
	quickestPace = time.Minute
)

// HeightSince returns a height from before every block that was found after t, or zero if the tip is older than t.
// If the server fails, it errs toward the past.
func (c *Client) HeightSince(ctx context.Context, t time.Time) int32 {
	height, err := SearchDates(c.Tip().Height, t, func(height int32) (time.Time, error) {
		var hash chainhash.Hash
		var header struct{ Time int64 }
		err := c.rpc.Call(ctx, &hash, "getblockhash", height)
		if err == nil {
			err = c.rpc.Call(ctx, &header, "getblockheader", &hash, true)
		}
		return time.Unix(header.Time, 0), err
	})
	if err != nil {
		c.log.Warn("cannot read the dates of blocks", "error", err)
		return GuessHeightSince(c.Tip().Height, t)
	}
	return height
}

// FirstServed returns the lowest height from first on whose block the server gives, or limit if it has pruned all below that.
// A server that does not answer is an error.
func (c *Client) FirstServed(ctx context.Context, first, limit int32) (int32, error) {
	for at := first; first < limit; at = first + (limit-first)/2 {
		var hash chainhash.Hash
		if err := c.rpc.Call(ctx, &hash, "getblockhash", at); err != nil {
			return 0, err
		}
		switch err := c.rpc.Call(ctx, new(Hex), "getblock", &hash, 0); {
		case err == nil:
			limit = at
		case errors.As(err, new(*RPCError)) && !HasCode(err, CodeWarmingUp):
			first = at + 1
		default:
			return 0, err
		}
	}
	return limit, nil
}

// GuessHeightSince is HeightSince without a server.
func GuessHeightSince(tip int32, t time.Time) int32 {
	return int32(max(1, int64(tip)-misdated-int64(max(0, time.Since(t))/quickestPace)))
}

// SearchDates is HeightSince for any way to read a block's date.
func SearchDates(tip int32, t time.Time, dateAt func(height int32) (time.Time, error)) (int32, error) {
	// The block at newer is not older than t. Dates do not always rise, but nearly.
	older, newer := int32(0), tip+1
	for at := tip; at > older; at = (older + newer) / 2 {
		date, err := dateAt(at)
		if err != nil {
			return 0, err
		}
		if date.Unix() < t.Unix() {
			older = at
		} else {
			newer = at
		}
	}
	if newer > tip {
		return 0, nil
	}
	return max(1, newer-misdated), nil
}
