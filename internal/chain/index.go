package chain

import (
	"context"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

var errServerBehind = errors.New("the chain server lacks blocks that this machine has seen")

// Index looks up other nodes' fundings, of which there are many. Unlike a Source, it blocks, and it gives up when the server fails.
type Index interface {
	// OutputsAt finds outputs by their places in the block of one height.
	OutputsAt(ctx context.Context, height int32, places []ln.ShortID) ([]PlacedOutput, error)
	// Outputs is never older than the tip at the time of the call.
	Outputs(ctx context.Context, outpoints []wire.OutPoint) ([]Output, error)
}

// PlacedOutput is the output at a place in the chain.
type PlacedOutput struct {
	Output
	OutPoint wire.OutPoint
	// NoTransaction says that the block is too short to have that place.
	NoTransaction bool
}

// outputsAt is OutputsAt, given the block's transaction ids.
func outputsAt(ctx context.Context, index Index, txids []chainhash.Hash, places []ln.ShortID) ([]PlacedOutput, error) {
	var outpoints []wire.OutPoint
	for _, place := range places {
		if place.TxIndex() < len(txids) {
			outpoints = append(outpoints, wire.OutPoint{Hash: txids[place.TxIndex()], Index: place.OutputIndex()})
		}
	}
	outputs, err := index.Outputs(ctx, outpoints)
	if err != nil {
		return nil, err
	}
	placed := make([]PlacedOutput, len(places))
	for i, place := range places {
		if place.TxIndex() >= len(txids) {
			placed[i].NoTransaction = true
			continue
		}
		placed[i] = PlacedOutput{Output: outputs[0], OutPoint: outpoints[0]}
		outputs, outpoints = outputs[1:], outpoints[1:]
	}
	return placed, nil
}

// Index asks the active server on the caller's goroutine, and so on connections of its own. However slow it is, the Client goes on following the chain.
func (c *Client) Index() Index { return rpcIndex{c} }

type rpcIndex struct{ client *Client }

func (x rpcIndex) OutputsAt(ctx context.Context, height int32, places []ln.ShortID) ([]PlacedOutput, error) {
	var hash chainhash.Hash
	if err := x.client.rpc.Call(ctx, &hash, "getblockhash", height); err != nil {
		return nil, err
	}
	var block struct{ Tx []chainhash.Hash } // The ids are a tenth of the block.
	if err := x.client.rpc.Call(ctx, &block, "getblock", hash, 1); err != nil {
		return nil, err
	}
	if len(block.Tx) == 0 {
		return nil, errors.New("getblock: the answer lists no transaction")
	}
	return outputsAt(ctx, x, block.Tx, places)
}

func (x rpcIndex) Outputs(ctx context.Context, outpoints []wire.OutPoint) ([]Output, error) {
	tip := x.client.Tip()
	return askOutputs(outpoints, func(calls ...*call) error {
		// A server that is behind would call a young output spent.
		var theirs chainhash.Hash
		if err := x.client.rpc.batch(ctx, slices.Concat([]*call{newCall(&theirs, "getblockhash", tip.Height)}, calls)...); err != nil {
			return err
		}
		if theirs != tip.Hash {
			return errServerBehind
		}
		if i := slices.IndexFunc(calls, func(c *call) bool { return c.err != nil }); i >= 0 {
			return calls[i].err
		}
		return nil
	})
}

// IndexOver makes an Index of a Source whose blocks cost nothing to read, such as a simulated one.
func IndexOver(source Source) Index { return sourceIndex{source} }

type sourceIndex struct{ source Source }

func (x sourceIndex) OutputsAt(ctx context.Context, height int32, places []ln.ShortID) ([]PlacedOutput, error) {
	block, err := await(ctx, func(deliver func(*Block)) { x.source.Next(Cursor{Height: height - 1}, deliver) })
	if err != nil {
		return nil, err
	}
	txids := make([]chainhash.Hash, len(block.Txs))
	for i, tx := range block.Txs {
		txids[i] = tx.ID
	}
	return outputsAt(ctx, x, txids, places)
}

func (x sourceIndex) Outputs(ctx context.Context, outpoints []wire.OutPoint) ([]Output, error) {
	return await(ctx, func(done func([]Output)) { x.source.Outputs(outpoints, done) })
}

func await[T any](ctx context.Context, ask func(done func(T))) (answer T, err error) {
	answers := make(chan T, 1)
	ask(func(answer T) { answers <- answer })
	select {
	case answer = <-answers:
		return answer, nil
	case <-ctx.Done():
		return answer, ctx.Err()
	}
}
