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
	height, err := c.earliest(ctx, func(s *session, tip int32) (int32, error) { return chain.SearchDates(tip, t, s.readDate) })
	if err != nil {
		c.log.Warn("cannot read the dates of blocks", "error", err)
		return chain.GuessHeightSince(c.Tip().Height, t)
	}
	return height
}

// FirstUse returns the lowest height at which an independent server lists a transaction of the scripts, or zero.
// With an error, it has that of the servers which have answered.
func (c *Client) FirstUse(ctx context.Context, scripts [][]byte) (int32, error) {
	return c.earliest(ctx, func(s *session, _ int32) (int32, error) { return s.readFirstUse(scripts) })
}

// QuickFirstUse is FirstUse by the first independent server that answers, and those that follow it closely.
func (c *Client) QuickFirstUse(ctx context.Context, scripts [][]byte) (first int32, err error) {
	answers, err := gather(ctx, c, chain.FinalDepth-1, func(s *session, _ int32) (int32, error) {
		if !s.independent() {
			return 0, nil
		}
		return s.readFirstUse(scripts)
	})
	for _, a := range answers {
		first = lowerHeight(first, a.value)
	}
	return first, err
}

func (s *session) readFirstUse(scripts [][]byte) (first int32, err error) {
	hashes := make([]scriptHash, len(scripts))
	for i, script := range scripts {
		hashes[i] = hashScript(script)
	}
	histories, err := s.readLists("get_history", hashes)
	if err != nil {
		return 0, err
	}
	for _, entries := range histories {
		if *entries == nil { // It is too long to give, and may begin in any block.
			return 1, nil
		}
		for _, e := range *entries {
			first = lowerHeight(first, e.Height)
		}
	}
	return first, nil
}

// lowerHeight ignores a number that is no height.
func lowerHeight(known, other int32) int32 {
	if other <= 0 {
		return known
	}
	return min(cmp.Or(known, other), other)
}

// earliest asks each independent server for a height.
func (c *Client) earliest(ctx context.Context, ask func(s *session, tip int32) (int32, error)) (earliest int32, err error) {
	ctx, cancel := context.WithTimeout(ctx, datesPatience)
	defer cancel()
	if err := c.meetAll(ctx); err != nil {
		return 0, err
	}
	const lag = chain.FinalDepth - 1
	sessions, tip, err := c.sessionsNearTip(ctx, lag, (*session).independent)
	if err != nil {
		return 0, err
	}
	coming, asked := make(chan answer[int32], len(sessions)), 0
	for _, s := range sessions {
		if s.server.Independent {
			asked++
			go func() {
				height, err := ask(s, min(tip, s.announced().Height))
				coming <- answer[int32]{value: height, err: err}
			}()
		}
	}
	for range asked {
		select {
		case <-ctx.Done():
			return earliest, ctx.Err()
		case a := <-coming:
			if err = cmp.Or(err, a.err); a.err == nil {
				earliest = lowerHeight(earliest, a.value)
			}
		}
	}
	return earliest, err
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
