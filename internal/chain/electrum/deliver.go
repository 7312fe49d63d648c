package electrum

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
)

// Blocks that one server has searched wait for another for stragglerPatience in all, and what it finds later causes a replay.
// It earns that time back forgiveness times more slowly, so no rhythm of answers lets it slow a catch-up much.
const stragglerPatience, forgiveness = 3 * time.Second, 20

func (one *server) late() bool { return one.held >= stragglerPatience }

// chargeStragglers accounts for the time since its last call.
func (c *Client) chargeStragglers(now time.Time) {
	passed := min(now.Sub(c.charged), beat)
	c.charged = now
	for _, one := range c.servers {
		if one.holding {
			one.held += passed
		} else {
			one.held = max(0, one.held-passed/forgiveness)
		}
		if one.holding && one.late() { // or the first moment of forgiveness would end it
			one.held = stragglerPatience + beat
		}
		one.holding = false
	}
}

// reader is someone who follows the chain.
type reader struct {
	chain.Query
	// deliver is nil once the Query has been answered.
	deliver func(*chain.Block)
	// replaying says that the answer was a replay, and once that the reader will not ask again.
	replaying, once bool
}

// Next implements chain.Source.
func (c *Client) Next(after chain.Cursor, deliver func(*chain.Block)) {
	r := &reader{Query: chain.Query{After: after, Filter: chain.NewFilter()}, deliver: deliver, once: true}
	r.Reader = fmt.Sprintf("%p", r)
	c.ask(r)
}

// NextMatching implements chain.LightSource.
func (c *Client) NextMatching(q chain.Query, deliver func(*chain.Block)) {
	for at, out := range q.Filter.Outputs {
		if out != nil {
			c.cache.addOutput(knownOutput{At: at, Out: out, Certain: true})
		}
	}
	c.ask(&reader{Query: q, deliver: deliver})
}

func (c *Client) ask(r *reader) {
	c.update(func() {
		// No independent server has searched for a new reader. Even one at the tip may have been deceived in its last run.
		if c.readers[r.Reader] == nil && !r.once && c.sighted {
			c.lookout.Expected(time.Now())
		}
		c.readers[r.Reader] = r
		for _, one := range c.servers { // What the reader has just been given may be what a server lacked.
			if found := c.resultFor(one, r); found != nil && (found.gap != nil || found.omission != nil) && r.After == c.best.tip() {
				one.session.news.Ring()
			}
		}
	})
}

func (c *Client) queries() (all []chain.Query) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.readers {
		all = append(all, r.Query)
	}
	return all
}

// lowestReader returns the height of the reader that is furthest behind, or zero if there is none.
func (c *Client) lowestReader() int32 {
	queries := c.queries()
	if len(queries) == 0 {
		return 0
	}
	return slices.MinFunc(queries, func(a, b chain.Query) int { return int(a.After.Height - b.After.Height) }).After.Height
}

// resultFor returns what a server has found for a reader's present Query, on the present chain, or nil.
func (c *Client) resultFor(one *server, r *reader) *result {
	if one.findings == nil || !c.best.has(one.findings.upTo) {
		return nil
	}
	found := one.findings.byReader[r.Reader]
	if !found.serves(&r.Query) || slices.ContainsFunc(found.txs, func(tx minedTx) bool { return !c.best.has(tx.block) }) {
		return nil
	}
	return found
}

// serveReaders gives a block to each waiting reader for whom there is one.
func (c *Client) serveReaders(now time.Time) {
	c.chargeStragglers(now)
	for _, r := range c.readers {
		if r.deliver == nil || c.best == nil {
			continue
		}
		// The fork is a guess, which the reader checks.
		if at := r.After; at.Hash != (chainhash.Hash{}) && c.best.spans(at.Height) && !c.best.has(at) {
			r.After = chain.Cursor{Height: at.Height - 1}
		}
		b := c.blockFor(r)
		if b == nil {
			continue
		}
		deliver := r.deliver
		c.callbacks, r.deliver, r.replaying = append(c.callbacks, func() { deliver(b) }), nil, b.Replay
		if r.once {
			delete(c.readers, r.Reader)
		}
	}
}

func (c *Client) blockFor(r *reader) *chain.Block {
	height, filter := r.After.Height+1, r.Filter.Clone()
	var results, independents []*result
	var stragglers []*server
	var searched, vouched, searching, ahead bool
	for _, one := range c.servers {
		found := c.resultFor(one, r)
		if found != nil {
			results = append(results, found)
			maps.Copy(filter.Foreign, found.foreign)
		} else if one.session != nil {
			one.session.news.Ring()
			searching = searching || one.Independent && one.failure == nil
		}
		if one.Independent && one.findings != nil {
			ahead = ahead || one.findings.upTo.Height >= height
		}
		if one.Independent && found != nil {
			independents = append(independents, found)
		}
		if found != nil && found.reaches(height) && one.findings.upTo.Height >= height {
			searched, vouched = true, vouched || one.Independent
		} else if one.failure == nil && !one.late() {
			stragglers = append(stragglers, one)
		}
	}
	// The hub's servers cause a replay only at the tip, or they could keep a reader from ever getting there.
	replayers := results
	if ahead {
		replayers = independents
	}
	for _, found := range replayers {
		if missed := firstMissed(&r.Query, filter, found.txs).Height; missed > max(0, found.after) {
			height = min(height, missed)
		}
	}
	for _, one := range stragglers {
		one.holding = one.holding || searched
	}
	replay := height <= r.After.Height
	// What is hidden this deep would never be found by a replay, so the hub's servers alone will not do.
	unchecked := !vouched && c.best.Height()-height >= chain.RecheckDepth
	if !c.best.spans(height) || !replay && (!searched || len(stragglers) > 0 || unchecked) {
		return nil
	}
	b := chain.NewFilteredBlock(height, c.best.at(height), r.Filter, filter.Select(minedAt(height, results)))
	b.Replay, b.Provisional = replay, !vouched || searching
	if !replay {
		b.ChainEmpty(c.lastEmpty(r, height), c.best.at)
	}
	return b
}

// maxEmptyRun bounds the blocks that a reader takes in one Step. It is far below chain.RecheckDepth, so a transaction
// that is proved during a run still causes its replay.
const maxEmptyRun = 504

// lastEmpty returns the end of the run of blocks after a height in which no server has found anything for a reader.
// Each server that has searched that height has searched the whole run.
func (c *Client) lastEmpty(r *reader, height int32) int32 {
	last := min(height+maxEmptyRun, c.best.Height())
	for _, one := range c.servers {
		found := c.resultFor(one, r)
		if found == nil {
			continue
		}
		if searched := min(one.findings.upTo.Height, cmp.Or(found.until, math.MaxInt32)); searched >= height {
			last = min(last, searched)
		}
		for _, tx := range found.txs {
			if tx.block.Height > height {
				last = min(last, tx.block.Height-1)
			}
		}
	}
	return last
}

// minedAt returns all that any server has proved to be in a block, in its order. Two servers may have checked different witnesses
// of a transaction, so a copy stays only if it also passes the other's checks.
func minedAt(height int32, results []*result) []*chain.Tx {
	byID := map[chainhash.Hash]*chain.Tx{}
	for _, r := range results {
		for _, tx := range r.txs {
			other := byID[tx.ID]
			if tx.block.Height == height && (other == nil || other.MsgTx != tx.MsgTx && checkWitnesses(other.MsgTx, tx.witnessed.at) != nil) {
				byID[tx.ID] = tx.Tx
			}
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *chain.Tx) int { return a.Index - b.Index })
}
