package simchain

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// maxElectrumHeaders is the most that servers give in one answer.
const maxElectrumHeaders = 2016

var errNoSuchTx = errors.New("daemon error: No such mempool or blockchain transaction")

type electrumTip struct {
	Height int32  `json:"height"`
	Hex    string `json:"hex"`
}

type historyEntry struct {
	ID     chainhash.Hash `json:"tx_hash"`
	Height int32          `json:"height"`
}

// with decodes a call's first two parameters. Any that is absent is zero.
func with[A, B any](params []json.RawMessage, answer func(A, B) (any, error)) (any, error) {
	var a A
	var b B
	for i, into := range []any{&a, &b}[:min(2, len(params))] {
		if err := json.Unmarshal(params[i], into); err != nil {
			return nil, err
		}
	}
	return answer(a, b)
}

func (c *electrumClient) answer(method string, params []json.RawMessage) (any, error) {
	if c.newer {
		if method != "blockchain.outpoint.get_status" {
			return nil, fmt.Errorf("unknown method %.80q", method)
		}
		return with(params, c.outpointStatus)
	}
	switch method {
	case "server.version":
		if c.newer = c.Outpoints && len(params) > 1 && bytes.Contains(params[1], []byte(`"1.7"`)); c.newer {
			return []string{"splicelab", "1.7"}, nil
		}
		return []string{"splicelab", "1.6"}, nil
	case "server.ping":
		return nil, nil
	case "blockchain.estimatefee":
		return c.chain.feeRate.SatPerVByte() / 1e5, nil
	case "blockchain.headers.subscribe":
		c.tip = new(c.announcement())
		return c.tip, nil
	case "blockchain.block.header":
		return with(params, func(height int32, _ any) (any, error) {
			if headers := c.headers(height, 1); len(headers) == 1 {
				return headers[0], nil
			}
			return nil, fmt.Errorf("height %d out of range", height)
		})
	case "blockchain.block.headers":
		return with(params, func(from, count int32) (any, error) {
			headers := c.headers(from, count)
			return map[string]any{"count": len(headers), "headers": headers, "max": maxElectrumHeaders}, nil
		})
	case "blockchain.scripthash.subscribe":
		return with(params, func(script chainhash.Hash, _ any) (any, error) {
			c.statuses[script] = c.status(script)
			return c.statuses[script], nil
		})
	case "blockchain.scripthash.get_history":
		return with(params, func(script chainhash.Hash, _ any) (any, error) {
			history := c.history(script)
			if c.MaxHistory > 0 && len(history) > c.MaxHistory {
				return nil, errors.New("history too large")
			}
			return history, nil
		})
	case "blockchain.scripthash.listunspent":
		return with(params, func(script chainhash.Hash, _ any) (any, error) { return c.unspent(script), nil })
	case "blockchain.transaction.get":
		return with(params, c.transaction)
	case "blockchain.transaction.get_merkle":
		return with(params, c.merkleProof)
	case "blockchain.transaction.id_from_pos":
		return with(params, func(height int32, position uint32) (any, error) {
			if height < 0 || height > c.height() || int(position) >= len(c.chain.best[height].Txs) {
				return nil, errNoSuchTx
			}
			id := c.chain.best[height].Txs[position].ID
			if len(params) > 2 && string(params[2]) == "true" {
				return c.merkleProof(id, height)
			}
			return id, nil
		})
	case "blockchain.transaction.broadcast":
		return with(params, func(raw chain.Hex, _ any) (any, error) { return c.broadcast(raw) })
	case "blockchain.transaction.broadcast_package":
		return with(params, func(raws []chain.Hex, _ any) (any, error) {
			result := map[string]any{"success": true}
			if id, refusal := c.broadcast(raws...); refusal != nil {
				result = map[string]any{"success": false, "errors": []any{map[string]any{"txid": id, "error": refusal.Error()}}}
			}
			return result, nil
		})
	}
	return nil, fmt.Errorf("unknown method %.80q", method)
}

func (e *Electrum) height() int32 {
	if e.lie == Lag {
		return min(e.lagsAt, e.chain.tip().Height)
	}
	return e.chain.tip().Height
}

func headerHex(header *wire.BlockHeader) string {
	var raw bytes.Buffer
	_ = header.Serialize(&raw) // a Buffer does not fail
	return hex.EncodeToString(raw.Bytes())
}

func (e *Electrum) announcement() electrumTip {
	tip := e.chain.best[e.height()]
	header := tip.msg.Header
	if e.lie != ForgeHeaders {
		return electrumTip{tip.Height, headerHex(&header)}
	}
	for header.PrevBlock = tip.Hash; e.chain.network.CheckProofOfWork(&header) == nil; {
		header.Nonce++
	}
	return electrumTip{tip.Height + 1, headerHex(&header)}
}

func (e *Electrum) headers(from, count int32) []string {
	headers := []string{}
	for height := from; height >= 0 && height <= e.height() && height-from < min(count, maxElectrumHeaders); height++ {
		headers = append(headers, headerHex(&e.chain.best[height].msg.Header))
	}
	return headers
}

func (e *Electrum) history(script chainhash.Hash) []historyEntry {
	entries := []historyEntry{}
	if e.lie == Hide {
		return entries
	}
	for _, tx := range e.index.mined[script] {
		if tx.height <= e.height() {
			entries = append(entries, historyEntry{tx.id, tx.height})
		}
	}
	for _, tx := range e.index.waiting[script] {
		entries = append(entries, historyEntry{ID: tx.id})
		if e.lie == ForgeProofs {
			entries[len(entries)-1].Height = e.height()
		}
	}
	return entries
}

// status is nil for an empty history.
func (e *Electrum) status(script chainhash.Hash) any {
	var text []byte
	for _, entry := range e.history(script) {
		text = fmt.Appendf(text, "%v:%d:", entry.ID, entry.Height)
	}
	if text == nil {
		return nil
	}
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// unspent leaves out what the mempool spends, as real servers do.
func (e *Electrum) unspent(script chainhash.Hash) []any {
	outputs := []any{}
	for _, entry := range e.history(script) {
		for n, out := range e.chain.known[entry.ID].MsgTx().TxOut {
			at := wire.OutPoint{Hash: entry.ID, Index: uint32(n)}
			if (entry.Height == 0 || e.chain.utxos[at] != nil) && e.chain.pool.spender[at] == nil && chainhash.HashH(out.PkScript) == script {
				outputs = append(outputs, map[string]any{"tx_hash": entry.ID, "tx_pos": n, "height": entry.Height, "value": out.Value})
			}
		}
	}
	return outputs
}

func (e *Electrum) outpointStatus(id chainhash.Hash, index uint32) (any, error) {
	status, at, known := map[string]any{}, wire.OutPoint{Hash: id, Index: index}, e.chain.known[id]
	if known == nil || int(index) >= len(known.MsgTx().TxOut) {
		return status, nil
	}
	for _, entry := range e.history(chainhash.HashH(known.MsgTx().TxOut[index].PkScript)) {
		if entry.ID == id {
			status["funder_height"] = entry.Height
		}
		if slices.ContainsFunc(e.chain.known[entry.ID].MsgTx().TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == at }) {
			status["spender_txhash"], status["spender_height"] = entry.ID, entry.Height
		}
	}
	return status, nil
}

func (e *Electrum) transaction(id chainhash.Hash, _ any) (any, error) {
	known := e.chain.known[id]
	if known == nil || known.height == 0 && e.chain.pool.byID[id] == nil || e.lie == Hide {
		return nil, errNoSuchTx
	}
	tx := known.MsgTx()
	if e.lie == ForgeWitnesses {
		tx = tx.Copy()
		for _, in := range tx.TxIn {
			clear(in.Witness)
		}
	}
	return chain.Hex(chain.EncodeTx(tx)), nil
}

func (e *Electrum) merkleProof(id chainhash.Hash, height int32) (any, error) {
	if e.lie == ForgeProofs {
		return map[string]any{"tx_hash": id, "block_height": height, "merkle": []chainhash.Hash{{1}}, "pos": 1}, nil
	}
	if height < 0 || height > e.height() || e.chain.best[height].Tx(id) == nil {
		return nil, fmt.Errorf("tx %v not in block at height %d", id, height)
	}
	b := e.chain.best[height]
	level, branch := []chainhash.Hash{}, []chainhash.Hash{}
	for _, tx := range b.Txs {
		level = append(level, tx.ID)
	}
	for at := b.Tx(id).Index; len(level) > 1; at /= 2 {
		branch = append(branch, level[min(at^1, len(level)-1)])
		var above []chainhash.Hash
		for pair := range slices.Chunk(level, 2) {
			above = append(above, blockchain.HashMerkleBranches(&pair[0], &pair[len(pair)-1]))
		}
		level = above
	}
	return map[string]any{"tx_hash": id, "block_height": height, "merkle": branch, "pos": b.Tx(id).Index}, nil
}

// broadcast submits one transaction or a package, and returns the id of the last.
func (e *Electrum) broadcast(raws ...chain.Hex) (last chainhash.Hash, err error) {
	txs := make([]*wire.MsgTx, len(raws))
	for i, raw := range raws {
		txs[i], err = chain.DecodeTx(raw)
		if err != nil {
			return last, err
		}
		last = txs[i].TxHash()
	}
	e.chain.mu.RUnlock() // This alone of the calls changes the chain.
	defer e.chain.mu.RLock()
	switch {
	case e.lie == Hide:
		return last, nil
	case len(txs) == 1:
		return last, e.chain.Submit(txs[0])
	}
	verdicts, err := e.chain.SubmitPackage(txs...)
	return last, errors.Join(append(verdicts, err)...)
}
