package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestTheExactCountCanFail(t *testing.T) {
	t.Parallel()
	w := newWorld(1, Options{Without: Faults()})
	defer w.close()
	w.drawCorner()
	w.drawClimate()
	w.populate()
	w.setUp()
	w.channels[0].endOf(w.hub).close(true)
	w.storm()
	w.end()
	require.NoError(t, w.err)
	verdict := func(check func()) (err error) {
		check()
		err, w.err = w.err, nil
		return err
	}

	claim := where(w.minedTxs(), func(r simchain.Record) bool { return w.claims(r.Tx) })[0]
	claim.Fee *= 100
	require.ErrorContains(t, verdict(func() { w.checkFee(claim) }), "where the dearest market asked")

	for _, change := range []ln.Sat{1_000_000, -1_000_000} {
		w.hub.deposited += change
		require.ErrorContains(t, verdict(w.checkAccounts), "where the wire and the chain give")
		w.hub.deposited -= change
	}

	f, _ := w.channels[0].current()
	f.balances[1] += 1000_000
	require.ErrorContains(t, verdict(w.channels[0].checkClosingAmounts), "where the wire gives")

	all := w.nodes
	w.nodes = slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return n == w.hub })
	why := w.miscountedCoin()
	w.nodes = all
	require.Contains(t, why, "no wallet has")
}
