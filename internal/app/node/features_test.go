package node

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
)

// inOwnProcess reports whether the test is alone in its process, and otherwise runs it in a new one. A format never falls.
func inOwnProcess(t *testing.T) bool {
	const variable = "SPLICED_TEST_ALONE"
	if os.Getenv(variable) == t.Name() {
		return true
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), variable+"="+t.Name())
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return false
}

func TestAMachineHearsTheClustersFormatBeforeItGoesByIt(t *testing.T) {
	for name, check := range map[string]func(*testing.T, *machine){
		"key": func(t *testing.T, m *machine) {
			_, stored, err := m.StoredKey(t.Context(), "shop", "k", InvoiceKeys)
			require.NoError(t, err)
			require.Equal(t, op.OwnedKey("shop", "k"), stored)
		},
		"history": func(t *testing.T, m *machine) {
			h, err := m.HistoryID(t.Context())
			require.NoError(t, err)
			require.NotEmpty(t, h.ID)
		},
		"rotation": func(t *testing.T, m *machine) {
			require.False(t, hasCode(errOf(m.Token(t.Context(), "shop")), op.Unsupported))
		},
		"finality": func(t *testing.T, m *machine) {
			require.True(t, hasCode(errOf(m.CheckInvoice(t.Context(), &op.GetInvoice{Key: "k"})), op.NotFound))
		},
	} {
		t.Run(name, func(t *testing.T) {
			if inOwnProcess(t) {
				m := newStage(t).machine()
				format.Activate(format.Oldest)
				m.meanwhile = func() { format.Activate(format.Newest) }
				check(t, m)
			}
		})
	}
}

func TestACallThatTheFinalizingOvertakesIsNotRefusedForAnothersKey(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	s := newStage(t)
	m := s.machine()
	format.Activate(format.Oldest)
	ctx, key, err := m.StoredKey(t.Context(), "shop", "k", SpendingKeys)
	require.NoError(t, err)
	require.Equal(t, "k", key)
	format.Activate(format.Newest)
	require.NoError(t, paid(m.Keysend(t.Context(), &Keysend{Key: "k", Payee: s.phone.ID, Amount: 1000})))
	require.True(t, hasCode(errOf(m.Keysend(ctx, &Keysend{Key: key, Payee: s.phone.ID, Amount: 2000})), op.NoAnswer))
}

func TestBlindedPathsAreInvitedOnlyOnceTheUpgradeIsFinalized(t *testing.T) {
	if inOwnProcess(t) {
		format.Activate(format.Oldest)
		require.False(t, lnwire.Offered().Has(lnwire.RouteBlinding))
		format.Activate(format.Newest)
		require.True(t, lnwire.Offered().Bit(25))
	}
}
