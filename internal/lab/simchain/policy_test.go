package simchain

import (
	"errors"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func under(t *testing.T, policy Policy, coins int) (*Chain, []wire.OutPoint) {
	c := New(epoch)
	c.SetPolicy(policy)
	return c, fund(t, c, coins, chaintest.Anyone)
}

func submitPackage(c *Chain, txs ...*wire.MsgTx) error {
	verdicts, err := c.SubmitPackage(txs...)
	return errors.Join(append(verdicts, err)...)
}

func TestCore31LimitsClustersAndNotFamilies(t *testing.T) {
	c, coins := under(t, Core31, 1)
	last := spend(coins, worth-1000)
	for i := range int64(maxCluster) {
		submit(t, c, last)
		last = spend(out(last, 0), worth-1000*(i+2))
	}
	require.ErrorContains(t, c.Submit(last), "too-large-cluster")

	// Each child joins two parents. No family has more than three, but all are one cluster.
	for policy, want := range map[Policy]int{Core28: 79, Core31: 78} {
		c, coins = under(t, policy, 40)
		for i := range coins {
			parent := spend(coins[i:i+1], 5000, 5000)
			submit(t, c, parent)
			if i > 0 {
				_ = c.Submit(spend(append(out(last, 1), out(parent, 0)...), 9000))
			}
			last = parent
		}
		require.Len(t, c.Mempool(), want)
	}

	c, coins = under(t, Core31, 1)
	large := spend(coins, append([]int64{worth / 2}, slices.Repeat([]int64{330}, 1200)...)...)
	submit(t, c, large)
	require.ErrorContains(t, c.Submit(spend(out(large, 0), slices.Repeat([]int64{330}, 1200)...)), "too-large-cluster")
}

func TestCore31ReplacesByFeerateDiagram(t *testing.T) {
	c, coins := under(t, Core31, 2)
	first, stranger := spend(coins[:1], worth-100), spend(coins[1:], worth-1000)
	submit(t, c, first, spend(out(first, 0), worth-20_000), stranger)
	// BIP 125 would take this, which beats the parent's feerate but not that of the parent with its child.
	require.ErrorContains(t, c.Submit(spend(coins[:1], append(slices.Repeat([]int64{1000}, 30), worth-60_000)...)), "feerate diagram")
	submit(t, c, spend(append(out(stranger, 0), coins[0]), 2*worth-100_000))
	require.Len(t, c.Mempool(), 2)
}

func TestAChildPaysForItsParentInAPackage(t *testing.T) {
	for _, policy := range []Policy{Core28, Core31} {
		c, coins := under(t, policy, 2)
		parent := spend(coins[:1], worth-200)
		submit(t, c, parent)
		c.SetMempoolMinFee(ln.SatPerVByte(20))
		require.Empty(t, c.Mempool())
		require.ErrorContains(t, c.Submit(parent), "mempool min fee not met")
		require.ErrorContains(t, submitPackage(c, parent, spend(out(parent, 0), worth-3000)), "mempool min fee not met, 3000")
		require.ErrorContains(t, submitPackage(c, parent, spend(coins[1:], 1000)), "topology")
		require.Empty(t, c.Mempool())
		require.NoError(t, submitPackage(c, parent, spend(out(parent, 0), worth-5000)))
		c.SetMempoolMinFee(ln.SatPerVByte(21))
		require.Len(t, c.Mine(epoch).Txs, 3)

		free := spend(coins[1:], worth)
		require.Equal(t, policy == Core31, submitPackage(c, free, spend(out(free, 0), worth-5000)) == nil)
	}
}

func TestAPackageOfTwoReplaces(t *testing.T) {
	for policy, descendants := range map[Policy]int64{Core28: 1, Core31: 5} {
		c, coins := under(t, policy, 1)
		theirs := spend(coins, worth-1000)
		for i := range descendants + 1 {
			submit(t, c, theirs)
			theirs = spend(out(theirs, 0), worth-1000*(i+2))
		}
		ours := spend(coins, worth-999)
		require.ErrorContains(t, submitPackage(c, ours, spend(out(ours, 0), worth-2100)), "what it evicts")
		child := spend(out(ours, 0), worth-10_000)
		require.NoError(t, submitPackage(c, ours, child))
		require.Equal(t, []chainhash.Hash{ours.TxHash(), child.TxHash()}, c.Mempool())

		submit(t, c, spend(out(child, 0), worth-11_000))
		rival := spend(coins, worth-998)
		require.Equal(t, policy == Core31, submitPackage(c, rival, spend(out(rival, 0), worth-90_000)) == nil)
	}
}
