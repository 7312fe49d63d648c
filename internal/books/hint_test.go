package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/books"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
)

const hinted = 5_000_000

// slowForward returns one between two shards that has been held for long enough to get a hint.
func slowForward(t *testing.T) (h *harbor, from, to *rig.End, p *rig.Payment) {
	h = newHarbor(t, 4)
	from = h.phones[0]
	to = h.phones[slices.IndexFunc(h.phones, func(p *rig.End) bool { return p.Far.Shard() != from.Far.Shard() })]
	p = from.Hold(to, hinted)
	h.Advance(time.Second)
	return h, from, to, p
}

// depose loses all that the shard of a phone's channel has done since it stalled.
func (h *harbor) depose(phone *rig.End) {
	phone.Far.Shard().Crash()
	h.hub.Failover(phone.Far.Shard())
	phone.Far.Shard().Stalled = false
	phone.Wire.Connect()
	h.Advance(5 * time.Second)
}

func (h *harbor) requireForwarded(forwards int) {
	h.T.Helper()
	by := h.export(h.hub).by
	require.EqualValues(h.T, forwards*int(rig.Policy.Fee(hinted)), by[books.Forwarding].Amount)
	require.NotContains(h.T, by, books.Gain)
	h.audit(0)
}

func TestAHintOutlivesItsLeader(t *testing.T) {
	h, from, to, p := slowForward(t)
	to.Far.Shard().Stalled = true
	p.Settle()
	p.Succeeds()
	// The heir gives its next letter's number to another payment.
	to.Out.Hold()
	h.depose(to)
	to.Out.Release()
	from.Pay(to, hinted).Succeeds()
	h.requireForwarded(2)
}

func TestALostHintLosesNothing(t *testing.T) {
	h, _, to, p := slowForward(t)
	to.Far.Shard().Stalled, h.Sim.Loss = true, 1
	p.Settle()
	h.Run()
	require.Nil(t, p.Answer)
	to.Far.Shard().Stalled, h.Sim.Loss = false, 0
	p.Succeeds()
	h.requireForwarded(1)
}

func TestAFailureIsNeverHinted(t *testing.T) {
	h, _, to, p := slowForward(t)
	to.Out.HoldAt(lnwire.TypeRevokeAndAck)
	p.Cancel()
	h.Run()
	to.Far.Shard().Stalled = true
	to.Out.Release()
	h.Run()
	require.Nil(t, p.Answer, "the revocation that makes the failure final is not durable")
	h.depose(to)
	require.NotNil(t, p.Failure())
	h.requireForwarded(0)
}

func TestOurOwnPreimageIsNeverHinted(t *testing.T) {
	h := newHarbor(t, 1)
	phone, apart := h.phones[0], 0
	for range 8 {
		p := phone.Hold(phone.Far, hinted)
		h.Advance(time.Second)
		hash := p.Preimage.Hash()
		invoices := h.hub.ShardOf(hash[:])
		if invoices != phone.Far.Shard() {
			apart++
		}
		invoices.Stalled = true
		p.Settle()
		h.Run()
		require.Nil(t, p.Answer, "the claim is not durable")
		invoices.Stalled = false
		p.Succeeds()
	}
	require.Positive(t, apart)
}

func TestAHintedForwardThatFailsAfterAllIsAGain(t *testing.T) {
	for _, removed := range []bool{true, false} {
		h, from, to, p := slowForward(t)
		if !removed {
			from.Out.Hold()
		}
		to.Far.Shard().Stalled = true
		to.Out.Inject(&lnwire.UpdateFulfillHTLC{On: to.On, Preimage: p.Preimage})
		p.Succeeds()
		h.depose(to)
		require.Equal(t, removed, from.Far.View().HTLCs == 0)
		p.Cancel()
		h.Run()
		from.Out.Release()
		h.Run()
		require.Equal(t, hinted+rig.Policy.Fee(hinted), h.export(h.hub).by[books.Gain].Amount)
		to.Owns(rig.Half.Msat())
	}
}
