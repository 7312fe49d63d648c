package simchain

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/mempool"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// rules says how strictly a transaction is judged.
type rules int

const (
	asMiner   rules = iota // consensus alone
	inPackage              // and standardness
	asRelay                // and the mempool's fees and limits
)

const (
	consensusFlags = txscript.ScriptBip16 | txscript.ScriptVerifyDERSignatures |
		txscript.ScriptVerifyCheckLockTimeVerify | txscript.ScriptVerifyCheckSequenceVerify |
		txscript.ScriptVerifyWitness | txscript.ScriptStrictMultiSig | txscript.ScriptVerifyTaproot

	// Version 3 brings rules of its own, which this mempool lacks.
	maxStandardVersion  = 2
	minStandardSize     = 65
	maxStandardSigOps   = blockchain.MaxBlockSigOpsCost / 5
	maxRedeemSigOps     = 15
	maxWitnessScript    = 3600
	maxWitnessItems     = 100
	maxWitnessItemBytes = 80
)

var errMined = &chain.RPCError{Code: chain.CodeAlreadyInChain, Message: "Transaction already in block chain"}

func reject(format string, args ...any) error {
	return &chain.RPCError{Code: chain.CodeRejected, Message: fmt.Sprintf(format, args...)}
}

// check judges a transaction for the next block and returns what it would evict. It changes nothing.
func (c *Chain) check(msg *wire.MsgTx, by rules) (e *entry, evicted []*entry, err error) {
	id := msg.TxHash()
	if e := c.pool.byID[id]; e != nil {
		return e, nil, nil
	}
	if e := c.known[id]; e != nil && e.height != 0 {
		return nil, nil, errMined
	}
	tx := btcutil.NewTx(msg.Copy())
	if err := blockchain.CheckTransactionSanity(tx); err != nil {
		return nil, nil, reject("bad-txns, %v", err)
	}
	if blockchain.IsCoinBase(tx) {
		return nil, nil, reject("coinbase")
	}
	view, fee, err := c.checkInputs(tx)
	if err != nil {
		return nil, nil, err
	}
	e = &entry{Tx: tx, id: *tx.Hash(), fee: fee, weight: ln.Weight(blockchain.GetTransactionWeight(tx))}
	e.sigOps, err = blockchain.GetSigOpCost(tx, false, view, true, true)
	if err != nil {
		return nil, nil, reject("bad-txns-too-many-sigops, %v", err)
	}
	if e.weight > blockRoom || e.sigOps > blockchain.MaxBlockSigOpsCost {
		return nil, nil, reject("bad-txns-oversize")
	}
	_, evicted = c.pool.conflicts(e)
	for _, ancestor := range c.pool.ancestors(e, nil) {
		if slices.Contains(evicted, ancestor) {
			return nil, nil, reject("bad-txns-spends-conflicting-tx")
		}
	}
	flags := consensusFlags
	if by != asMiner {
		flags = txscript.StandardVerifyFlags
		if err := c.checkStandard(e, view); err != nil {
			return nil, nil, err
		}
	}
	if by == asRelay {
		if err := c.checkPolicy(e); err != nil {
			return nil, nil, err
		}
	}
	if err := checkScripts(tx.MsgTx(), view, flags); err != nil {
		return nil, nil, reject("mandatory-script-verify-flag-failed (%v)", err)
	}
	return e, evicted, nil
}

// checkScripts gives each core a run of inputs, and reports the first input that fails, so the
// verdict's text is the same on every run.
func checkScripts(tx *wire.MsgTx, view *blockchain.UtxoViewpoint, flags txscript.ScriptFlags) error {
	hashes := txscript.NewTxSigHashes(tx, view)
	failures := make([]error, min(runtime.GOMAXPROCS(0), len(tx.TxIn)))
	var workers sync.WaitGroup
	for w := range failures {
		workers.Go(func() {
			for i := w * len(tx.TxIn) / len(failures); i < (w+1)*len(tx.TxIn)/len(failures); i++ {
				spent := view.FetchPrevOutput(tx.TxIn[i].PreviousOutPoint)
				engine, err := txscript.NewEngine(spent.PkScript, tx, i, flags, nil, hashes, spent.Value, view)
				if err == nil {
					err = engine.Execute()
				}
				if err != nil {
					failures[w] = fmt.Errorf("input %d: %w", i, err)
					return
				}
			}
		})
	}
	workers.Wait()
	return cmp.Or(failures...)
}

// spendable finds an output in the chain or among the mempool's, whether or not the mempool spends
// it. An unconfirmed one has the next block's height.
func (c *Chain) spendable(o wire.OutPoint) *blockchain.UtxoEntry {
	if parent := c.pool.byID[o.Hash]; parent != nil && int64(o.Index) < int64(len(parent.MsgTx().TxOut)) {
		return blockchain.NewUtxoEntry(parent.MsgTx().TxOut[o.Index], c.tip().Height+1, false)
	}
	return c.utxos[o]
}

// checkInputs applies the rules whose verdict a reorg can change.
func (c *Chain) checkInputs(tx *btcutil.Tx) (*blockchain.UtxoViewpoint, ln.Sat, error) {
	height, now := c.tip().Height+1, c.tip().medianTime()
	if !blockchain.IsFinalizedTransaction(tx, height, now) {
		return nil, 0, reject("non-final")
	}
	view := blockchain.NewUtxoViewpoint()
	lock := blockchain.SequenceLock{Seconds: -1, BlockHeight: -1}
	for _, in := range tx.MsgTx().TxIn {
		u := c.spendable(in.PreviousOutPoint)
		if u == nil {
			return nil, 0, &chain.RPCError{Code: chain.CodeVerify, Message: "bad-txns-inputs-missingorspent"}
		}
		view.Entries()[in.PreviousOutPoint] = u
		if uint32(tx.MsgTx().Version) < 2 || in.Sequence&wire.SequenceLockTimeDisabled != 0 {
			continue
		}
		// BIP 68. A lock holds the last height or time at which the input is not yet valid.
		delay := in.Sequence & wire.SequenceLockTimeMask
		if in.Sequence&wire.SequenceLockTimeIsSeconds != 0 {
			since := c.best[u.BlockHeight()-1].medianTime().Unix()
			lock.Seconds = max(lock.Seconds, since+int64(delay)<<wire.SequenceLockTimeGranularity-1)
		} else {
			lock.BlockHeight = max(lock.BlockHeight, u.BlockHeight()+int32(delay)-1)
		}
	}
	if !blockchain.SequenceLockActive(&lock, height, now) {
		return nil, 0, reject("non-BIP68-final")
	}
	fee, err := blockchain.CheckTransactionInputs(tx, height, view, c.network.Params)
	if err != nil {
		return nil, 0, reject("bad-txns-inputs, %v", err)
	}
	return view, ln.Sat(fee), nil
}

func (c *Chain) checkStandard(e *entry, view *blockchain.UtxoViewpoint) error {
	err := mempool.CheckTransactionStandard(e.Tx, c.tip().Height+1, c.tip().medianTime(), mempool.DefaultMinRelayTxFee, maxStandardVersion)
	switch {
	case err != nil:
		return reject("non-standard, %v", err)
	case e.MsgTx().SerializeSizeStripped() < minStandardSize:
		return reject("tx-size-small")
	case e.sigOps > maxStandardSigOps:
		return reject("bad-txns-too-many-sigops")
	}
	for _, in := range e.MsgTx().TxIn {
		script := view.LookupEntry(in.PreviousOutPoint).PkScript()
		switch txscript.GetScriptClass(script) {
		case txscript.NonStandardTy, txscript.WitnessUnknownTy:
			return reject("bad-txns-nonstandard-inputs")
		case txscript.ScriptHashTy:
			if txscript.GetPreciseSigOpCount(in.SignatureScript, script, true) > maxRedeemSigOps {
				return reject("bad-txns-nonstandard-inputs")
			}
		case txscript.WitnessV0ScriptHashTy:
			if !standardWitness(in.Witness) {
				return reject("bad-witness-nonstandard")
			}
		}
	}
	return nil
}

// standardWitness applies Bitcoin Core's limits on a P2WSH spend, which btcd does not have.
func standardWitness(w wire.TxWitness) bool {
	if len(w) == 0 {
		return true // the script check gives the better reason
	}
	items, script := w[:len(w)-1], w[len(w)-1]
	for _, item := range items {
		if len(item) > maxWitnessItemBytes {
			return false
		}
	}
	return len(items) <= maxWitnessItems && len(script) <= maxWitnessScript
}
