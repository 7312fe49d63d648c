package wallet

import (
	"errors"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugADroppedFundingUnderAnotherCannotBeBumped(t *testing.T) {
	r := funded(t, 1_000_000)
	root := r.finish(r.build(1))
	tx, coins := r.build(1)
	require.Equal(t, root, coins[0].OutPoint.Hash)
	leaf := r.finish(tx, coins)
	r.do(func() {
		for _, id := range []chainhash.Hash{root, leaf} {
			r.w.Hear(&relayed{r.w.find(id), errors.New("mempool min fee not met")})
		}
	})
	answer := r.group.Ask(&op.BumpTx{TxID: leaf, FeeRate: 4 * market})
	_, bumped := answer.(*op.Bumped)
	openbugs.Expect(t, "wallet-11", bumped, "a transaction with change can be bumped", answer)
}
