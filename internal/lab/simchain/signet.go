package simchain

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/crypto/curve"
)

// signetKey is no secret. It signs only the lab's blocks.
// If btcec derived its point, it would load its tables at the start of every process that links the lab.
var (
	signetKey   = curve.Scalar(sha256.Sum256([]byte("splicelab signet")))
	signetPoint = curve.Public(signetKey)
)

// Signet is the lab's signet, whose challenge is a 1-of-1 multisig.
var Signet, _ = consensus.CustomSignet(slices.Concat(
	[]byte{txscript.OP_1, txscript.OP_DATA_33}, signetPoint[:], []byte{txscript.OP_1, txscript.OP_CHECKMULTISIG}))

// NewOn is New for a network with real proof of work, such as Signet. A block there takes about five million hashes, so the
// chain begins with only the faucet's, and coinbases can be spent at once.
func NewOn(network *consensus.Network, now time.Time) *Chain {
	lab := *network
	lab.Params = new(*network.Params)
	lab.CoinbaseMaturity = 0
	return newChain(&lab, now, faucetSubsidy)
}

// Network returns the rules by which the chain mines. After NewOn they are its own copy, which a test may bend.
func (c *Chain) Network() *consensus.Network { return c.network }

// sign adds the solution of BIP 325 to the last output of a block's coinbase.
func (c *Chain) sign(block *wire.MsgBlock) {
	outputs := block.Transactions[0].TxOut
	out := outputs[len(outputs)-1]
	commitment := out.PkScript
	place := func(solution ...byte) {
		out.PkScript = must(txscript.NewScriptBuilder().AddOps(commitment).AddData(append([]byte(consensus.SignetMarker), solution...)).Script())
	}
	place()
	key, _ := btcec.PrivKeyFromBytes(signetKey[:])
	signature := must(txscript.RawTxInSignature(must(c.network.SignetSpend(block)), 0, c.network.Challenge, txscript.SigHashAll, key))
	script := must(txscript.NewScriptBuilder().AddOp(txscript.OP_0).AddData(signature).Script())
	const noWitness = 0
	place(slices.Concat([]byte{byte(len(script))}, script, []byte{noWitness})...)
}

// must is for calls that fail only on what this package never builds.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
