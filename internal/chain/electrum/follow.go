package electrum

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
)

// The Client follows the valid headers with the most work that any server has shown it.

var errWrongNetwork = errors.New("wrong network")

// A server gives at most headersPerCall for one request. The headersAtOnce that are asked for together take 1.6 MB.
const (
	headersPerCall = 2016
	headersAtOnce  = 5 * headersPerCall
)

func (c *conn) readHeaders(from, count int32) ([]byte, error) {
	runs := make([]headerRun, (count+headersPerCall-1)/headersPerCall)
	requests := make([]*request, len(runs))
	for i := range runs {
		done := int32(i) * headersPerCall
		requests[i] = newRequest(&runs[i], "blockchain.block.headers", from+done, min(headersPerCall, count-done))
	}
	if err := c.demand(requests...); err != nil {
		return nil, err
	}
	var raw []byte
	for i := range runs {
		raw = append(raw, runs[i].bytes()...)
		if len(raw) != int(min(count, int32(i+1)*headersPerCall))*headerSize {
			return nil, fmt.Errorf("it does not give the %d headers from height %d", count, from)
		}
	}
	return raw, nil
}

// follow takes in the server's tip, and returns the last block that its chain shares with the best one.
func (s *session) follow(tip *announcement) (chain.Cursor, error) {
	theirs := chain.Cursor{Height: tip.Height, Hash: tip.hash()}
	if s.client.headers().has(theirs) {
		return theirs, nil
	}
	defer s.takeTurn()()
	branch, fork, err := s.findFork(tip)
	for at := fork; err == nil && at < tip.Height; at += headersAtOnce {
		raw := []byte(tip.Header)
		if at+1 < tip.Height {
			raw, err = s.readHeaders(at+1, min(tip.Height-at, headersAtOnce))
		}
		if err == nil {
			branch, err = branch.extend(at, raw)
		}
	}
	if err == nil && !branch.has(theirs) {
		err = fmt.Errorf("its best block is not the one that it has at height %d", tip.Height)
	}
	if err == nil && s.client.headers() == nil {
		err = s.checkHeight(branch)
	}
	if err != nil {
		return theirs, err
	}
	best := s.client.adopt(branch)
	for height := tip.Height; branch.spans(height); height-- {
		if best.has(branch.cursor(height)) {
			return branch.cursor(height), nil
		}
	}
	return theirs, errors.New("its chain has none of our blocks")
}

// findFork returns checked headers, and a height up to which the server's chain has them.
func (s *session) findFork(tip *announcement) (*headers, int32, error) {
	best, network := s.client.headers(), s.client.network
	last, err := decodeHeaders(tip.Header)
	if err != nil || len(last) != 1 {
		return nil, 0, errors.New("its tip is no header")
	}
	if best == nil {
		anchor, err := network.Anchor(tip.Height)
		if err != nil {
			return nil, 0, err
		}
		first, err := s.readHeaders(anchor, 1)
		if err == nil {
			best, err = newHeaders(network, anchor, first)
		}
		return best, anchor, err
	}
	if best.has(chain.Cursor{Height: tip.Height - 1, Hash: last[0].PrevBlock}) {
		return best, tip.Height - 1, nil
	}
	for fork, step := min(tip.Height, best.Height()), int32(1); best.spans(fork); fork, step = max(fork-step, min(fork-1, best.Base())), 2*step {
		theirs, err := s.readHeaders(fork, 1)
		if err != nil || chainhash.DoubleHashH(theirs) == best.Hash(fork) {
			return best, fork, err
		}
	}
	return nil, 0, fmt.Errorf("its chain, which ends at height %d, has none of our blocks since %d", tip.Height, best.Base())
}

// checkHeight proves by the tip's coinbase what the first headers cannot: that they are at the height that the server says.
func (s *session) checkHeight(branch *headers) error {
	if branch.Base() == 0 || !s.client.network.Public() {
		return nil
	}
	_, err := s.readCoinbases(branch, branch.Height())
	return err
}

// reach returns the best headers, once they go back to a height.
func (s *session) reach(height int32) (*headers, error) {
	for period := s.client.network.Period(); ; {
		if best := s.client.headers(); best.Base() <= max(0, height) {
			return best, nil
		}
		// Each wait is worth it, since the others are after the same headers, which prove themselves.
		done := s.takeTurnWith(new(patience))
		var err error
		if base := s.client.headers().Base(); base > max(0, height) {
			var raw []byte
			raw, err = s.readHeaders(base-period, period)
			if err == nil {
				err = s.client.prepend(base, raw)
			}
		}
		done()
		if err != nil {
			return nil, err
		}
	}
}

func (c *Client) headers() *headers {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.best
}

// adopt returns the best headers, which are the branch if that has more work.
func (c *Client) adopt(branch *headers) *headers {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.best == nil || c.best.has(branch.cursor(max(branch.Base(), c.best.Base()))) && branch.CompareWork(c.best.Headers) > 0 {
		c.best = branch
		c.ringSessions()
	}
	return c.best
}

func (c *Client) prepend(base int32, raw []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.best.Base() != base {
		return nil
	}
	longer, err := c.best.prepend(raw)
	if err == nil {
		c.best = longer
	}
	return err
}
