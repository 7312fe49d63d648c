package rig

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/check/record"
)

// BlockEvery is the time between blocks.
const BlockEvery = 2 * time.Second

// Chain is a running `splicelab chain`.
type Chain struct{ *Process }

var rpcClient = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// Command runs one of splicelab's commands on the chain: fund, mine or feerate.
func (c *Chain) Command(words ...any) error {
	args := []string{"chain", "--listen", c.listen}
	for _, word := range words {
		args = append(args, fmt.Sprint(word))
	}
	return run(c.command[0], args...)
}

func (c *Chain) rpc(result any, method string, params ...any) error {
	body, err := json.Marshal(map[string]any{"jsonrpc": "1.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		return err
	}
	response, err := rpcClient.Post(c.URL, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer := struct {
		Result any
		Error  *struct{ Message string }
	}{Result: result}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	if answer.Error != nil {
		return fmt.Errorf("%s: %s", method, answer.Error.Message)
	}
	return nil
}

// Height returns the height of the tip.
func (c *Chain) Height() (height int32, err error) {
	err = c.rpc(&height, "getblockcount")
	return height, err
}

// Transactions returns what the blocks up to tip hold, without their coinbases.
func (c *Chain) Transactions(tip int32) (all []record.Tx, err error) {
	for height := int32(1); height <= tip; height++ {
		var hash, text string
		if err := c.rpc(&hash, "getblockhash", height); err != nil {
			return nil, err
		}
		if err := c.rpc(&text, "getblock", hash, 0); err != nil {
			return nil, err
		}
		var block wire.MsgBlock
		if err := block.Deserialize(hex.NewDecoder(strings.NewReader(text))); err != nil {
			return nil, fmt.Errorf("block %d: %w", height, err)
		}
		for _, tx := range block.Transactions[1:] {
			all = append(all, describe(tx, height))
		}
	}
	return all, nil
}

func describe(tx *wire.MsgTx, height int32) record.Tx {
	d := record.Tx{ID: tx.TxHash().String(), Height: height}
	for _, in := range tx.TxIn {
		d.Inputs = append(d.Inputs, in.PreviousOutPoint.String())
	}
	for _, out := range tx.TxOut {
		o := record.Output{Sat: out.Value}
		if _, to, _, err := txscript.ExtractPkScriptAddrs(out.PkScript, &chaincfg.RegressionNetParams); err == nil && len(to) == 1 {
			o.Address = to[0].EncodeAddress()
		}
		d.Outputs = append(d.Outputs, o)
	}
	return d
}
