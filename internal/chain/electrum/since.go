package electrum

import (
	"cmp"
	"context"
	"time"

	"harborlane.example/spliced/internal/chain"
)

// datesPatience bounds HeightSince, which a start may be waiting for.
const datesPatience = 2 * silence

// HeightSince is as for a chain.Client. It takes the earliest of the independent servers' answers, since a late one would hide coins.
func (c *Client) HeightSince(ctx context.Context, t time.Time) int32 {
	ctx, cancel := context.WithTimeout(ctx, datesPatience)
	defer cancel()
	height, err := c.earliestSince(ctx, t)
	if err != nil {
		c.log.Warn("cannot read the dates of blocks", "error", err)
		return chain.GuessHeightSince(c.Tip().Height, t)
	}
	return height
}

func (c *Client) earliestSince(ctx context.Context, t time.Time) (earliest int32, err error) {
	if err := c.meetAll(ctx); err != nil {
		return 0, err
	}
	const lag = chain.FinalDepth - 1
	sessions, tip, err := c.sessionsNearTip(ctx, lag)
	if err != nil {
		return 0, err
	}
	coming, asked := make(chan answer[int32], len(sessions)), 0
	for _, s := range sessions {
		if s.server.Independent {
			asked++
			go func() {
				height, err := chain.SearchDates(min(tip, s.announced().Height), t, s.readDate)
				coming <- answer[int32]{value: height, err: err}
			}()
		}
	}
	for range asked {
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case a := <-coming:
			if a.err != nil {
				return 0, a.err
			}
			earliest = min(cmp.Or(earliest, a.value), cmp.Or(a.value, earliest))
		}
	}
	return earliest, nil
}

// meetAll waits for every independent server that is worth it.
func (c *Client) meetAll(ctx context.Context) error {
	for {
		c.mu.Lock()
		awaits, updated := c.awaitsServer(time.Now()), c.updated
		c.mu.Unlock()
		if !awaits {
			return nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *conn) readDate(height int32) (time.Time, error) {
	raw, err := c.readHeaders(height, 1)
	if err != nil {
		return time.Time{}, err
	}
	header, _ := decodeHeaders(raw)
	return header[0].Timestamp, nil
}
