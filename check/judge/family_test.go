package judge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/check/record"
)

// Two withdrawals of 10,000 sat wait with change of 1,000,000. Their budget is 2,000 for what they pay out, and 10,000 for that.
func TestAFamilyHasOneBudget(t *testing.T) {
	for fee, within := range map[int64]bool{12_000: true, 12_001: false} {
		txs := []record.Tx{
			{ID: "old", Height: 1, Outputs: []record.Output{{Sat: 5_000}, {Sat: 9_000_000}}},
			{ID: "first", Height: 2, Outputs: []record.Output{{Sat: 1_010_000}, {Sat: 10_000}}},
			{ID: "second", Height: 2, Inputs: []string{"first:0"}, Outputs: []record.Output{{Sat: 1_000_000}, {Sat: 10_000}}},
			{ID: "child", Height: 2, Inputs: []string{"second:0", "old:0"}, Outputs: []record.Output{{Sat: 1_005_000 - fee}}},
		}
		j := &judge{chain: newChain(txs)}
		j.bumpable, j.ownSpends = map[string]bool{"old": true, "first": true, "second": true}, map[string]string{"child": record.Hub}
		require.Equal(t, within, j.isWalletsChild(&txs[3]), fee)
	}
}

// The same, but a child has paid 5,000 sat between the two. That counts, and the change that passed through it counts once.
func TestAnEarlierChildIsInTheBudget(t *testing.T) {
	for fee, within := range map[int64]bool{7_050: true, 7_051: false} {
		txs := []record.Tx{
			{ID: "first", Height: 2, Outputs: []record.Output{{Sat: 1_015_000}, {Sat: 10_000}}},
			{ID: "earlier", Height: 2, Inputs: []string{"first:0"}, Outputs: []record.Output{{Sat: 1_010_000}}},
			{ID: "second", Height: 2, Inputs: []string{"earlier:0"}, Outputs: []record.Output{{Sat: 1_000_000}, {Sat: 10_000}}},
			{ID: "child", Height: 2, Inputs: []string{"second:0"}, Outputs: []record.Output{{Sat: 1_000_000 - fee}}},
		}
		j := &judge{chain: newChain(txs)}
		j.bumpable, j.ownSpends = map[string]bool{"first": true, "second": true}, map[string]string{"earlier": record.Hub, "child": record.Hub}
		require.Equal(t, within, j.isWalletsChild(&txs[3]), fee)
	}
}
