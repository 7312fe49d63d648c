package chain

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// A test chain may have a block every few seconds, or only on command, so no one age suits its tip. The
// dates of its last blocks tell which kind it is. journal/seeing-the-chain.md has the other ways tried.
const (
	// A chain keeps a pace if none of its last steadyGaps gaps is over irregular times their mean, and that
	// is at least minPace. Blocks that are made in bursts never look so.
	steadyGaps = 32
	irregular  = 8
	minPace    = 900 * time.Millisecond
	// stallGaps without a block is a stall. That is less than the 34 that a forward has in hand at the least.
	stallGaps = 24
	// minStall allows for clocks that differ.
	minStall = time.Minute
)

// Pace returns the mean time between blocks with the given dates, or zero if they keep no pace.
func Pace(stamps []time.Time) time.Duration {
	if len(stamps) <= steadyGaps {
		return 0
	}
	stamps = stamps[len(stamps)-1-steadyGaps:]
	gaps := make([]time.Duration, steadyGaps)
	for i := range gaps {
		gaps[i] = stamps[i+1].Sub(stamps[i])
	}
	mean := stamps[steadyGaps].Sub(stamps[0]) / steadyGaps
	if mean < minPace || slices.Max(gaps) > irregular*mean {
		return 0
	}
	return mean
}

// stalled reports whether a tip of that age is too old for the pace of the blocks before it.
func (r Report) stalled(age time.Duration) bool {
	return r.Pace > 0 && age > max(minStall, stallGaps*r.Pace)
}

// dates is what the Client knows of when its tip, and the blocks before, were made.
type dates struct {
	stamp time.Time
	pace  time.Duration
	// read says that pace is known.
	read bool
}

// tipStamp is the tip's date as our clock would have given it.
func (c *Client) tipStamp() time.Time {
	active, _ := c.rpc.current()
	if ahead := time.Duration(active.ahead.Load()); c.serversClock && ahead > minStall/2 {
		return c.dates.stamp.Add(ahead)
	}
	return c.dates.stamp
}

// readPace does so once for a tip, when that is old enough, or in enough doubt, for it to matter.
func (c *Client) readPace(ctx context.Context) error {
	age := time.Since(c.tipStamp())
	if !c.paced || c.dates.read || age < minStall && !c.lookout.rumoured() || c.tip.Height <= steadyGaps {
		return nil
	}
	hashes, headers := make([]chainhash.Hash, steadyGaps+1), make([]struct{ Time int64 }, steadyGaps+1)
	var byHeight, byHash []*call
	for i := range hashes {
		byHeight = append(byHeight, newCall(&hashes[i], "getblockhash", c.tip.Height-steadyGaps+int32(i)))
		byHash = append(byHash, newCall(&headers[i], "getblockheader", &hashes[i], true))
	}
	for _, calls := range [][]*call{byHeight, byHash} {
		if err := c.atTip(ctx, calls...); errors.Is(err, errTipMoved) {
			return nil
		} else if err != nil {
			return err
		}
	}
	stamps := make([]time.Time, len(headers))
	for i, h := range headers {
		stamps[i] = time.Unix(h.Time, 0)
	}
	c.dates.pace, c.dates.read = Pace(stamps), true
	return nil
}
