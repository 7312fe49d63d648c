package simchain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"strconv"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
)

type object = map[string]any

// btc has eight decimals and no exponent, which is all that some clients can read.
func btc(amount ln.Sat) json.Number {
	return json.Number(fmt.Sprintf("%d.%08d", amount/btcutil.SatoshiPerBitcoin, amount%btcutil.SatoshiPerBitcoin))
}

// relayFee is per 1,000 virtual bytes.
var relayFee = btc(1000)

func (s *server) addBitcoind() {
	c := s.c
	// fact makes a method of a question that has no parameters and cannot fail.
	fact := func(f func() any) method { return func(arguments) (any, error) { return f(), nil } }
	locked := func(m method) method {
		return func(a arguments) (any, error) {
			c.mu.RLock()
			defer c.mu.RUnlock()
			return m(a)
		}
	}
	perKvB := func() json.Number { return btc(4 * ln.Sat(c.FeeRate())) }
	maps.Copy(s.methods, map[string]method{
		"getbestblockhash": fact(func() any { return c.Tip().Hash }),
		"getblockcount":    fact(func() any { return c.Tip().Height }),
		"getpeerinfo":      fact(func() any { return []any{} }),
		"uptime":           fact(func() any { return int64(s.Now().Sub(s.started).Seconds()) }),
		"estimatefee":      fact(func() any { return perKvB() }),
		"getnetworkinfo":   locked(fact(c.networkInfo)),
		"estimatesmartfee": func(a arguments) (any, error) {
			var target int
			err := a.read(1, &target)
			return object{"feerate": perKvB(), "blocks": target}, err
		},
		"getblockchaininfo":    locked(fact(c.chainInfo)),
		"getdeploymentinfo":    locked(fact(c.deploymentInfo)),
		"getmempoolinfo":       locked(fact(c.mempoolInfo)),
		"getblockhash":         c.getBlockHash,
		"getblock":             locked(c.getBlock),
		"getblockheader":       locked(c.getBlockHeader),
		"gettxout":             locked(c.getTxOut),
		"getrawtransaction":    locked(c.getRawTransaction),
		"getrawmempool":        c.getRawMempool,
		"gettxspendingprevout": locked(c.getTxSpendingPrevOut),
		"testmempoolaccept":    locked(c.testMempoolAccept),
		"submitpackage":        c.submitPackage,
		"sendrawtransaction":   c.sendRawTransaction,
	})
}

// networkInfo gives the version of Bitcoin Core whose calls and mempool rules these follow.
func (c *Chain) networkInfo() any {
	return object{
		"version": 10_000 * c.policy, "subversion": fmt.Sprintf("/Satoshi:%d.0.0(simchain)/", c.policy), "protocolversion": wire.ProtocolVersion,
		"localrelay": true, "connections": 0, "networkactive": false, "relayfee": relayFee, "incrementalfee": relayFee,
	}
}

func chainWork(b *block) string { return fmt.Sprintf("%064x", b.work) }

func difficulty(b *block) float64 {
	ratio, _ := new(big.Rat).SetFrac(blockchain.CompactToBig(consensus.Mainnet.PowLimitBits), blockchain.CompactToBig(b.msg.Header.Bits)).Float64()
	return ratio
}

func (c *Chain) chainInfo() any {
	tip := c.tip()
	info := object{
		"chain": c.network.Name, "blocks": tip.Height, "headers": tip.Height, "bestblockhash": tip.Hash,
		"time": tip.msg.Header.Timestamp.Unix(), "mediantime": tip.medianTime().Unix(), "difficulty": difficulty(tip),
		"chainwork": chainWork(tip), "verificationprogress": 1, "initialblockdownload": false, "pruned": false,
	}
	if c.network.Challenge != nil {
		info["signet_challenge"] = chain.Hex(c.network.Challenge)
	}
	return info
}

func (c *Chain) deploymentInfo() any {
	deployments := object{}
	for _, name := range []string{"bip34", "bip65", "bip66", "csv", "segwit", "taproot"} {
		deployments[name] = object{"type": "buried", "active": true, "height": 0}
	}
	return object{"hash": c.tip().Hash, "height": c.tip().Height, "deployments": deployments}
}

func (c *Chain) mempoolInfo() any {
	return object{
		"loaded": true, "size": len(c.pool.byID), "bytes": c.pool.vsize, "maxmempool": maxPoolVSize, "fullrbf": true,
		"mempoolminfee": btc(max(1000, c.minFeeFor(1000))), "minrelaytxfee": relayFee, "incrementalrelayfee": relayFee,
	}
}

func (c *Chain) getBlockHash(a arguments) (any, error) {
	var height int32
	if err := a.read(1, &height); err != nil {
		return nil, err
	}
	b := c.Block(height)
	if b == nil {
		return nil, failure(chain.CodeBadParameter, "Block height out of range")
	}
	return b.Hash, nil
}

func (c *Chain) readBlock(a arguments) (*block, verbosity, error) {
	var hash chainhash.Hash
	verbose := verbosity(1)
	if err := a.read(1, &hash, &verbose); err != nil {
		return nil, 0, err
	}
	b := c.blocks[hash]
	if b == nil {
		return nil, 0, failure(chain.CodeNotFound, "Block not found")
	}
	return b, verbose, nil
}

func (c *Chain) describeHeader(b *block) object {
	h := &b.msg.Header
	info := object{
		"hash": b.Hash, "height": b.Height, "confirmations": -1, "version": h.Version, "versionHex": fmt.Sprintf("%08x", h.Version),
		"merkleroot": h.MerkleRoot, "time": h.Timestamp.Unix(), "mediantime": b.medianTime().Unix(), "nonce": h.Nonce,
		"bits": strconv.FormatUint(uint64(h.Bits), 16), "difficulty": difficulty(b), "chainwork": chainWork(b), "nTx": len(b.Txs),
	}
	if b.parent != nil {
		info["previousblockhash"] = b.Prev
	}
	if c.onBest(b) {
		info["confirmations"] = c.tip().Height - b.Height + 1
		if b != c.tip() {
			info["nextblockhash"] = c.best[b.Height+1].Hash
		}
	}
	return info
}

func (c *Chain) getBlockHeader(a arguments) (any, error) {
	b, verbose, err := c.readBlock(a)
	if err != nil {
		return nil, err
	}
	if verbose > 0 {
		return c.describeHeader(b), nil
	}
	var raw bytes.Buffer
	err = b.msg.Header.Serialize(&raw)
	return chain.Hex(raw.Bytes()), err
}

func (c *Chain) getBlock(a arguments) (any, error) {
	b, verbose, err := c.readBlock(a)
	switch {
	case err != nil:
		return nil, err
	case verbose == 0:
		raw, err := btcutil.NewBlock(b.msg).Bytes()
		return chain.Hex(raw), err
	case verbose != 1:
		return nil, failure(chain.CodeBadParameter, "verbosity must be 0 or 1")
	}
	ids := make([]chainhash.Hash, len(b.Txs))
	for i, tx := range b.Txs {
		ids[i] = tx.ID
	}
	info, size, stripped := c.describeHeader(b), b.msg.SerializeSize(), b.msg.SerializeSizeStripped()
	maps.Copy(info, object{"tx": ids, "size": size, "strippedsize": stripped, "weight": 3*stripped + size})
	return info, nil
}

func describeScript(script []byte) object {
	return object{"hex": chain.Hex(script), "type": txscript.GetScriptClass(script).String()}
}

func (c *Chain) getTxOut(a arguments) (any, error) {
	var o wire.OutPoint
	withMempool := true
	if err := a.read(2, &o.Hash, &o.Index, &withMempool); err != nil {
		return nil, err
	}
	u := c.utxos[o]
	if withMempool {
		u = c.spendable(o)
	}
	if u == nil || withMempool && c.pool.spender[o] != nil {
		return nil, nil
	}
	out := c.describe(u)
	return object{
		"bestblock": c.tip().Hash, "confirmations": out.Confirmations, "value": btc(out.Amount),
		"scriptPubKey": describeScript(out.Script), "coinbase": out.Coinbase,
	}, nil
}

// getRawTransaction answers as bitcoind does with -txindex.
func (c *Chain) getRawTransaction(a arguments) (any, error) {
	var id chainhash.Hash
	var verbose verbosity
	if err := a.read(1, &id, &verbose); err != nil {
		return nil, err
	}
	e := c.known[id]
	if e == nil || e.height == 0 && c.pool.byID[id] == nil {
		return nil, failure(chain.CodeNotFound, "No such mempool or blockchain transaction. Use gettransaction for wallet transactions.")
	}
	tx := e.MsgTx()
	raw := chain.Hex(chain.EncodeTx(tx))
	if verbose == 0 {
		return raw, nil
	}
	var inputs, outputs []object
	for _, in := range tx.TxIn {
		inputs = append(inputs, object{"txid": in.PreviousOutPoint.Hash, "vout": in.PreviousOutPoint.Index, "sequence": in.Sequence})
	}
	for n, out := range tx.TxOut {
		outputs = append(outputs, object{"n": n, "value": btc(ln.Sat(out.Value)), "scriptPubKey": describeScript(out.PkScript)})
	}
	weight := blockchain.GetTransactionWeight(e.Tx)
	info := object{
		"hex": raw, "txid": id, "hash": tx.WitnessHash(), "version": tx.Version, "locktime": tx.LockTime,
		"size": len(raw), "vsize": (weight + 3) / 4, "weight": weight, "vin": inputs, "vout": outputs,
	}
	if e.height != 0 {
		b := c.best[e.height]
		stamp := b.msg.Header.Timestamp.Unix()
		maps.Copy(info, object{"blockhash": b.Hash, "confirmations": chain.Depth(e.height, c.tip().Height), "time": stamp, "blocktime": stamp})
	}
	return info, nil
}

func (c *Chain) getRawMempool(a arguments) (any, error) {
	var verbose verbosity
	if err := a.read(0, &verbose); err != nil {
		return nil, err
	}
	if verbose == 0 {
		return c.Mempool(), nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	entries := object{}
	for _, e := range c.pool.ordered() {
		entries[e.id.String()] = object{"vsize": e.vsize(), "fees": object{"base": btc(e.fee)}}
	}
	return entries, nil
}

func (c *Chain) getTxSpendingPrevOut(a arguments) (any, error) {
	var outpoints []struct {
		TxID chainhash.Hash
		Vout uint32
	}
	if err := a.read(1, &outpoints); err != nil {
		return nil, err
	}
	answers := make([]object, len(outpoints))
	for i, o := range outpoints {
		answers[i] = object{"txid": o.TxID, "vout": o.Vout}
		if e := c.pool.spender[wire.OutPoint{Hash: o.TxID, Index: o.Vout}]; e != nil {
			answers[i]["spendingtxid"] = e.id
		}
	}
	return answers, nil
}

// rawTx is a transaction that JSON shows in hexadecimal.
type rawTx struct{ tx *wire.MsgTx }

func (r rawTx) MarshalText() ([]byte, error) { return chain.Hex(chain.EncodeTx(r.tx)).MarshalText() }

func (r *rawTx) UnmarshalText(text []byte) error {
	var raw chain.Hex
	err := raw.UnmarshalText(text)
	if err == nil {
		r.tx, err = chain.DecodeTx(raw)
	}
	return err
}

func decodeTx(text string) (*wire.MsgTx, error) {
	var r rawTx
	if err := r.UnmarshalText([]byte(text)); err != nil {
		return nil, failure(chain.CodeUndecodable, "TX decode failed: %v", err)
	}
	return r.tx, nil
}

func (a arguments) tx() (*wire.MsgTx, error) {
	var text string
	if err := a.read(1, &text); err != nil {
		return nil, err
	}
	return decodeTx(text)
}

func (c *Chain) sendRawTransaction(a arguments) (any, error) {
	tx, err := a.tx()
	if err != nil {
		return nil, err
	}
	return tx.TxHash(), c.Submit(tx)
}

// testMempoolAccept judges each transaction alone.
func (c *Chain) testMempoolAccept(a arguments) (any, error) {
	var texts []string
	if err := a.read(1, &texts); err != nil {
		return nil, err
	}
	if len(texts) == 0 || len(texts) > maxFamily {
		return nil, failure(chain.CodeBadParameter, "Array must contain between 1 and %d transactions.", maxFamily)
	}
	verdicts := make([]object, len(texts))
	for i, text := range texts {
		tx, err := decodeTx(text)
		if err != nil {
			return nil, err
		}
		v := object{"txid": tx.TxHash(), "wtxid": tx.WitnessHash(), "allowed": false}
		var refusal *chain.RPCError
		switch e, _, err := c.check(tx, asRelay); {
		case errors.Is(err, errMined):
			v["reject-reason"] = "txn-already-known"
		case chain.HasCode(err, chain.CodeVerify):
			v["reject-reason"] = "missing-inputs"
		case errors.As(err, &refusal):
			v["reject-reason"] = refusal.Message
		case c.pool.byID[e.id] != nil:
			v["reject-reason"] = "txn-already-in-mempool"
		default:
			maps.Copy(v, object{"allowed": true, "vsize": e.vsize(), "fees": object{"base": btc(e.fee)}})
		}
		verdicts[i] = v
	}
	return verdicts, nil
}
