package simchain

import (
	"cmp"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

var errMissingParent = errors.New("package-not-child-with-unconfirmed-parents")

// SubmitPackage offers parents and then their child, as bitcoind's submitpackage does. Each is tried alone, and
// those that are refused are tried together, at their joint feerate. It returns a verdict for each, or refuses the whole.
func (c *Chain) SubmitPackage(txs ...*wire.MsgTx) (verdicts []error, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.checkTopology(txs); err != nil {
		return nil, err
	}
	var refused []*wire.MsgTx
	for _, tx := range txs {
		_, err := c.admit(tx, asRelay)
		verdicts = append(verdicts, err)
		if err != nil {
			refused = append(refused, tx)
		}
	}
	if len(refused) > 1 {
		verdicts[len(txs)-1] = c.admitTogether(refused)
		if verdicts[len(txs)-1] == nil {
			clear(verdicts)
		}
	}
	return verdicts, nil
}

func (c *Chain) checkTopology(txs []*wire.MsgTx) error {
	if len(txs) == 0 || len(txs) > maxFamily {
		return failure(chain.CodeBadParameter, "Array must contain between 1 and %d transactions.", maxFamily)
	}
	child, parents := txs[len(txs)-1], txs[:len(txs)-1]
	for _, parent := range parents {
		id := parent.TxHash()
		spendsIt := func(tx *wire.MsgTx) bool {
			return slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint.Hash == id })
		}
		if !spendsIt(child) || slices.ContainsFunc(parents, spendsIt) {
			return failure(chain.CodeVerify, "package topology disallowed. not child-with-parents or parents depend on each other.")
		}
	}
	for _, in := range child.TxIn {
		id := in.PreviousOutPoint.Hash
		if c.policy == Core28 && c.pool.byID[id] != nil && !slices.ContainsFunc(parents, func(tx *wire.MsgTx) bool { return tx.TxHash() == id }) {
			return errMissingParent
		}
	}
	return nil
}

func (c *Chain) admitTogether(txs []*wire.MsgTx) error {
	added, err := c.checkTogether(txs)
	if err != nil {
		return err
	}
	if err := c.checkPolicy(added...); err != nil {
		return err
	}
	_, evicted := c.pool.conflicts(added...)
	c.pool.replace(evicted, added...)
	for _, e := range added {
		c.remember(e)
	}
	return nil
}

// checkTogether applies the rules that each must meet by itself. Meanwhile it lets the child see its parents' outputs.
func (c *Chain) checkTogether(txs []*wire.MsgTx) ([]*entry, error) {
	var added []*entry
	defer func() {
		for _, e := range added {
			delete(c.pool.byID, e.id)
		}
	}()
	spent := map[wire.OutPoint]bool{}
	for _, tx := range txs {
		for _, in := range tx.TxIn {
			if spent[in.PreviousOutPoint] {
				return nil, reject("conflict-in-package")
			}
			spent[in.PreviousOutPoint] = true
		}
		e, _, err := c.check(tx, inPackage)
		if err != nil {
			return nil, err
		}
		if c.policy == Core28 && int64(e.fee) < e.vsize() {
			return nil, reject("min relay fee not met, %d < %d", e.fee, e.vsize())
		}
		c.pool.byID[e.id], added = e, append(added, e)
	}
	return added, nil
}

// checkPackageReplacement has the rules that a package must meet beyond those of a single replacement.
func (c *Chain) checkPackageReplacement(added, direct []*entry) error {
	switch {
	case len(added) != 2:
		return reject("package RBF failed: package must be 1-parent-1-child")
	case len(c.pool.ancestors(added[0], nil))+len(c.pool.ancestors(added[1], nil)) > 0:
		return reject("package RBF failed: new transaction cannot have mempool ancestors")
	case feeRate(added...) <= feeRate(added[0]):
		return reject("package RBF failed: package feerate is less than or equal to parent feerate")
	case c.policy == Core28 && slices.ContainsFunc(c.pool.clusters(direct), func(cluster []*entry) bool { return len(cluster) > 2 }):
		return reject("package RBF failed: a conflict is in a cluster of more than two")
	}
	return nil
}

func (c *Chain) submitPackage(a arguments) (any, error) {
	var raws []rawTx
	if err := a.read(1, &raws); err != nil {
		return nil, err
	}
	var txs []*wire.MsgTx
	for _, raw := range raws {
		if raw.tx == nil {
			return nil, failure(chain.CodeUndecodable, "TX decode failed")
		}
		txs = append(txs, raw.tx)
	}
	verdicts, err := c.SubmitPackage(txs...)
	message, results := "success", object{}
	switch {
	case errors.Is(err, errMissingParent):
		message = err.Error()
	case err != nil:
		return nil, err
	case cmp.Or(verdicts...) != nil:
		message = "transaction failed"
	}
	for i, verdict := range verdicts {
		result := object{"txid": txs[i].TxHash()}
		if refusal, refused := errors.AsType[*chain.RPCError](verdict); refused {
			result["error"] = refusal.Message
		}
		results[txs[i].WitnessHash().String()] = result
	}
	return object{"package_msg": message, "tx-results": results}, nil
}
