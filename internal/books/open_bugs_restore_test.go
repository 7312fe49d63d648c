package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/ln"
)

func TestOpenBugAPenaltyOverdrawsItsChannel(t *testing.T) {
	h, phone := halfOwner(t)
	revoked := phone.Commitments()[0].Tx
	phone.Pay(phone.Far, moved).Succeeds()
	phone.Stop()
	require.NoError(t, h.Chain.Submit(revoked))
	var least ln.Msat
	for range 10 {
		h.Mine(1)
		least = min(least, h.export(h.hub).Channels)
	}
	openbugs.Expect(t, "leads-13", least >= 0, "the channels never stand below nothing", least)
}
