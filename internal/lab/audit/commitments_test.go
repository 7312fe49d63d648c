package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// Each case has one sign at most that the candidate could confirm, and the end holds no commitment for it.
func TestACandidateLacksItsCommitmentOnlyUntilItCouldConfirm(t *testing.T) {
	const before, read, after = time.Second, 2 * time.Second, 3 * time.Second
	funding, candidate := chaintest.Out(chaintest.Spend(nil, 1000), 0), chaintest.Spend(nil, 2000)
	step := func(kind workload.Step, id chainhash.Hash, at time.Duration) []record.Step {
		return []record.Step{{Step: kind, TxID: id, At: at}}
	}
	for name, c := range map[string]struct {
		signed, faulted bool
		steps           []record.Step
		seen            []record.Seen
	}{
		"no sign":                    {},
		"the end says it is signed":  {signed: true, faulted: true},
		"inputs signed before":       {steps: step(workload.StepInputSig, candidate.TxHash(), before), faulted: true},
		"inputs signed after":        {steps: step(workload.StepInputSig, candidate.TxHash(), after)},
		"another's inputs signed":    {steps: step(workload.StepInputSig, chainhash.Hash{1}, before)},
		"only the commitment signed": {steps: step(workload.StepCommitSig, candidate.TxHash(), before)},
		"broadcast before":           {seen: []record.Seen{{Tx: candidate, At: before}}, faulted: true},
		"broadcast after":            {seen: []record.Seen{{Tx: candidate, At: after}}},
	} {
		for _, hub := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " at the ", endName(hub)), func(t *testing.T) {
				s := record.Snapshot{Hub: hub, Span: workload.Span{Start: read, End: read}}
				s.Channel = op.Channel{Funding: funding[0], Capacity: 1000, Candidates: []op.Candidate{{Funding: chaintest.Out(candidate, 0)[0], Signed: c.signed}}}
				s.Commitments.Commitments = []op.Commitment{
					{Funding: funding[0], FundingOutput: *wire.NewTxOut(1000, chaintest.Anyone), Tx: chaintest.Spend(funding, 900), ToLocal: 900},
				}
				a := &auditor{result: new(Result), ledger: newLedger(record.Chain{Txs: c.seen})}
				a.checkSnapshot(&channel{steps: c.steps}, s)
				require.Equal(t, 1, a.result.CommitmentsChecked)
				require.Equal(t, c.faulted, slices.ContainsFunc(a.breaches, func(b *breach) bool { return strings.Contains(b.first, "had no commitment") }))
			})
		}
	}
}
