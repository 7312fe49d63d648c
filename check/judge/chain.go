package judge

import (
	"fmt"
	"strings"

	"harborlane.example/spliced/check/record"
)

// chain is an index of the confirmed transactions.
type chain struct {
	txs     map[string]*record.Tx
	outputs map[string]record.Output
	spender map[string]*record.Tx
	paying  map[string][]string // outpoints by address
}

func newChain(txs []record.Tx) *chain {
	c := &chain{map[string]*record.Tx{}, map[string]record.Output{}, map[string]*record.Tx{}, map[string][]string{}}
	for i := range txs {
		tx := &txs[i]
		c.txs[tx.ID] = tx
		for _, in := range tx.Inputs {
			c.spender[in] = tx
		}
		for index, out := range tx.Outputs {
			outpoint := fmt.Sprint(tx.ID, ":", index)
			c.outputs[outpoint], c.paying[out.Address] = out, append(c.paying[out.Address], outpoint)
		}
	}
	return c
}

func txid(outpoint string) string {
	id, _, _ := strings.Cut(outpoint, ":")
	return id
}

func (c *chain) fee(tx *record.Tx) (fee int64) {
	for _, in := range tx.Inputs {
		fee += c.outputs[in].Sat
	}
	for _, out := range tx.Outputs {
		fee -= out.Sat
	}
	return fee
}

func (c *chain) unspent(outpoint string, sat int64) bool {
	out, exists := c.outputs[outpoint]
	return exists && out.Sat == sat && c.spender[outpoint] == nil
}

// depth returns the most confirmations that a transaction can have had when a call was answered.
func (j *judge) depth(id string, c *record.Call) int32 {
	if tx := j.chain.txs[id]; tx != nil {
		return max(0, j.HeightBy(c.End)-tx.Height+1)
	}
	return 0
}
