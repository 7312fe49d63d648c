package simchain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// Policy is the release of Bitcoin Core whose mempool rules the chain follows. Both are given the relay fees of 1 sat/vB
// that were the default until 30, and neither takes version 3 transactions.
type Policy int

const (
	// Core28 limits a transaction's ancestors and descendants, without the carve-out, and replaces by BIP 125.
	Core28 Policy = 28
	// Core31 limits clusters, and replaces by feerate diagrams.
	Core31 Policy = 31
)

// Bitcoin Core's default limits.
const (
	maxEvictions   = 100 // transactions, or in 31 clusters
	maxFamily      = 25  // a transaction with its ancestors, or with its descendants
	maxCluster     = 64
	maxFamilyVSize = 101_000 // also of a cluster
	maxPoolVSize   = 300_000_000
)

// SetPolicy changes the rules for transactions that are still to come.
func (c *Chain) SetPolicy(p Policy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.policy = p
}

// SetMempoolMinFee makes the mempool act as a full one: it evicts and refuses what pays less, unless a child pays for it. Zero undoes that.
func (c *Chain) SetMempoolMinFee(rate ln.FeeRate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.minFee = rate
	for _, cluster := range c.pool.clusters(c.pool.ordered()) {
		if slices.ContainsFunc(cluster, isForced) {
			continue
		}
		for _, chunk := range c.pool.chunks(cluster) {
			if fee, _, vsize := totals(chunk); fee < c.minFeeFor(vsize) {
				c.pool.replace(chunk)
			}
		}
	}
}

func isForced(e *entry) bool { return e.forced }

func (c *Chain) minFeeFor(vsize int64) ln.Sat { return ln.Sat(4 * int64(c.minFee) * vsize / 1000) }

// checkPolicy judges a transaction, or a package that is to enter as one, against the mempool.
func (c *Chain) checkPolicy(added ...*entry) error {
	switch fee, _, vsize := totals(added); {
	case int64(fee) < vsize:
		return reject("min relay fee not met, %d < %d", fee, vsize)
	case fee < c.minFeeFor(vsize):
		return reject("mempool min fee not met, %d < %d", fee, c.minFeeFor(vsize))
	case c.pool.vsize+vsize > maxPoolVSize:
		return reject("mempool full")
	}
	direct, evicted := c.pool.conflicts(added...)
	if slices.ContainsFunc(evicted, isForced) {
		return reject("txn-mempool-conflict, a miner has chosen another spend")
	}
	if len(added) > 1 && len(direct) > 0 {
		if err := c.checkPackageReplacement(added, direct); err != nil {
			return err
		}
	}
	if c.policy == Core31 {
		return c.pool.checkClusters(added, direct, evicted)
	}
	return c.pool.checkFamilies(added, direct, evicted)
}

func (p *pool) checkFamilies(added, direct, evicted []*entry) error {
	if len(evicted) > maxEvictions {
		return reject("too many potential replacements, %d > %d", len(evicted), maxEvictions)
	}
	if len(added) == 1 {
		return cmp.Or(p.checkBIP125(added[0], direct), checkPaysForEvicted(added, evicted), p.checkRelatives(added[0], evicted))
	}
	before, after := p.preview(added, evicted)
	err := cmp.Or(checkPaysForEvicted(added, evicted), checkDiagram(before, after, evicted))
	for _, e := range slices.Backward(added) {
		after.remove(e)
		err = cmp.Or(err, after.checkRelatives(e, nil))
	}
	return err
}

func (p *pool) checkClusters(added, direct, evicted []*entry) error {
	if n := len(p.clusters(direct)); n > maxEvictions {
		return reject("too many potential replacements, %d > %d conflicting clusters", n, maxEvictions)
	}
	if err := checkPaysForEvicted(added, evicted); err != nil {
		return err
	}
	before, after := p.preview(added, evicted)
	for _, cluster := range after.clusters(added) {
		if _, _, vsize := totals(cluster); len(cluster) > maxCluster || vsize > maxFamilyVSize {
			return reject("too-large-cluster")
		}
	}
	return checkDiagram(before, after, evicted)
}

// preview returns the clusters that a change concerns, as they are and as they would be.
func (p *pool) preview(added, evicted []*entry) (before, after *pool) {
	concerned := slices.Clone(evicted)
	for _, e := range added {
		concerned = append(concerned, p.ancestors(e, nil)...)
	}
	before = new(newPool())
	for _, e := range slices.Concat(p.clusters(concerned)...) {
		before.index(e)
	}
	after = &pool{byID: maps.Clone(before.byID), spender: maps.Clone(before.spender), arrivals: p.arrivals}
	after.replace(evicted, added...)
	return before, after
}

func checkPaysForEvicted(added, evicted []*entry) error {
	fee, _, vsize := totals(added)
	if lost, _, _ := totals(evicted); fee < lost+ln.Sat(vsize) {
		return reject("insufficient fee, rejecting replacement %v; it must pay for what it evicts and for its own relay, %d < %d", added[0].id, fee, lost+ln.Sat(vsize))
	}
	return nil
}

// checkBIP125 has the rules that 31 dropped: the feerate must rise, and no unconfirmed parent may be new.
func (p *pool) checkBIP125(e *entry, direct []*entry) error {
	if len(direct) == 0 {
		return nil
	}
	oldParents := map[chainhash.Hash]bool{}
	for _, old := range direct {
		if feeRate(e) <= feeRate(old) {
			return reject("insufficient fee, rejecting replacement %v; its feerate is no higher than that of %v", e.id, old.id)
		}
		for _, in := range old.MsgTx().TxIn {
			oldParents[in.PreviousOutPoint.Hash] = true
		}
	}
	for _, in := range e.MsgTx().TxIn {
		if parent := in.PreviousOutPoint.Hash; p.byID[parent] != nil && !oldParents[parent] {
			return reject("replacement-adds-unconfirmed")
		}
	}
	return nil
}

func (p *pool) checkRelatives(e *entry, evicted []*entry) error {
	tooBig := func(relatives []*entry) bool {
		_, _, vsize := totals(relatives)
		return len(relatives)+1 > maxFamily || vsize+e.vsize() > maxFamilyVSize
	}
	ancestors := p.ancestors(e, nil)
	if tooBig(ancestors) {
		return reject("too-long-mempool-chain, too many unconfirmed ancestors")
	}
	for _, a := range ancestors {
		staying := slices.DeleteFunc(p.descendants(a), func(d *entry) bool { return slices.Contains(evicted, d) })
		if tooBig(append(staying, a)) {
			return reject("too-long-mempool-chain, too many descendants for tx %v", a.id)
		}
	}
	return nil
}
