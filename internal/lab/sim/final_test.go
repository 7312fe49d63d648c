package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFinalInvoiceStaysPaid(t *testing.T) {
	t.Parallel()
	seeds, want := uint64(24), []string{"final invoices", "paid invoices that were not final yet", "invoices reversed"}
	if testing.Short() || raceEnabled {
		seeds, want = 2, want[:1]
	}
	reached := map[string]int{}
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "late-payees", sabotage: (*world).pollFinality}, func(r Result) {
		if r.Err != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Err)
		}
		for name, n := range r.Counts {
			reached[name] += n
		}
	})
	for _, name := range want {
		require.Positive(t, reached[name], name)
		t.Log(name, reached[name])
	}
}
