package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// owedAfterAClose leaves the hub with a debt to a phone that is offline, and whose order has expired.
func owedAfterAClose(t *testing.T) *arrival {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.send()
	a.phone.Wire.Cut()
	require.NoError(t, a.Chain.Force(a.phone.Commitments()[0].Tx))
	a.Mine(12)
	a.Advance(48 * time.Hour)
	require.Equal(t, op.InvoiceArriving, a.status())
	return a
}

func TestAWokenWalletStaysForTheChannelThatItIsOwed(t *testing.T) {
	a := owedAfterAClose(t)
	a.phone.Crash()
	a.Advance(5 * time.Second)
	require.Contains(t, a.phone.Duty(), "owes", "it has yet to connect")

	x := a.Connect(a.phone.Node, a.hub)
	x.From(a.hub).HoldAt(lnwire.TypeFundingCreated)
	a.Advance(10 * time.Second)
	require.Contains(t, a.phone.Duty(), "owes", "the opening is slow")
	x.From(a.hub).Release()
	a.Advance(3 * time.Second)
	require.Empty(t, a.phone.Duty())
	require.Len(t, a.phone.Channels(), 2)

	a.windDown(8)
	a.paidOnce(2)
	a.phone.Crash()
	a.Run()
	require.Empty(t, a.phone.Duty())
}

func TestAHubTriesToPayItsDebtOnEachNewConnection(t *testing.T) {
	a := owedAfterAClose(t)
	x := a.Connect(a.phone.Node, a.hub)
	x.From(a.hub).HoldAt(lnwire.TypeOpenChannel)
	a.Advance(time.Second)
	x.Cut()
	x.From(a.hub).Release()
	a.Advance(time.Second)
	a.Connect(a.phone.Node, a.hub)
	a.Advance(2 * time.Second)
	require.Len(t, a.phone.Channels(), 2)
}
