package payer_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/network/route"
)

// hidden is a bill that can be paid only through blinded paths. The routing peers play their introduction nodes: each reads
// its layer as BOLT 4 says, and is then handed a plain onion with the same instructions.
type hidden struct {
	*bill
	// tried has the path_id of each HTLC that has reached an introduction node, and broken those that it refuses.
	tried, broken []byte
}

// pathPolicy is the sum of a routing peer's and the payee's own delta.
var pathPolicy = ln.Policy{BaseFee: rig.Policy.BaseFee, FeePPM: rig.Policy.FeePPM, ExpiryDelta: rig.Policy.ExpiryDelta + 80}

func (w *network) hiddenInvoice(amount ln.Msat) *hidden {
	h := &hidden{bill: w.invoice(w.payee, amount)}
	for peer := range w.out {
		h.introduce(peer)
	}
	return h
}

// addPath adds one from a routing peer, or from the hub through that peer.
func (h *hidden) addPath(peer int, fromHub bool, padding int) *ln.PaymentPath {
	last, policy := h.w.last[peer], pathPolicy
	hops := []onion.Hop{
		{Node: last.ID, Payload: (&onion.HopData{Channel: &last.Alias, Relay: &rig.Policy}).Encode()},
		{Node: h.payee.ID, Payload: (&onion.HopData{PathID: []byte{byte(len(h.Paths))}, Padding: make([]byte, padding)}).Encode()},
	}
	if fromHub {
		hops = slices.Insert(hops, 0, onion.Hop{Node: h.w.hub.ID, Payload: (&onion.HopData{Next: &last.ID, Relay: &ln.Policy{BaseFee: 700, ExpiryDelta: 40}}).Encode()})
		policy.BaseFee, policy.ExpiryDelta = policy.BaseFee+700, policy.ExpiryDelta+40
	}
	path, err := onion.Blind(curve.NewBatch(), curve.Scalar{1, byte(len(h.Paths))}, hops)
	require.NoError(h.w.t, err)
	h.Paths = append(h.Paths, ln.PaymentPath{Path: path, Policy: policy, MaxHTLC: ln.MaxMoney.Msat()})
	return &h.Paths[len(h.Paths)-1]
}

func (h *hidden) introduce(peer int) {
	t, b, router, secrets := h.w.t, curve.NewBatch(), h.w.last[peer], map[uint64]onion.Secret{}
	rig.Edit(h.w.out[peer].Out, func(m *lnwire.UpdateAddHTLC) {
		layer, code := onion.Peel(b, router.Ring.NodeKey(), m.Onion, m.Hash[:])
		require.Zero(t, code)
		secrets[m.HTLC] = layer.Secret
		own := readBlinded(t, layer.Payload)
		u, data := unblind(t, router.Ring.NodeKey(), *own.PathKey, own.Data)
		payee, err := onion.Unblind(b, h.payee.Ring.NodeKey(), u.NextKey(b, data))
		require.NoError(t, err)
		layer, code = onion.Peel(b, payee.Key, layer.Next, m.Hash[:])
		require.Zero(t, code)
		final := readBlinded(t, layer.Payload)
		mine, err := payee.Open(final.Data)
		require.NoError(t, err)
		h.tried = append(h.tried, mine.PathID...)

		secret, expiry := h.Secret, m.Expiry-uint32(data.Relay.ExpiryDelta)
		if bytes.Contains(h.broken, mine.PathID) {
			secret = [32]byte{}
		}
		m.Onion, _, err = onion.Build(b, onion.PaymentSize, sha256.Sum256(m.Onion), []onion.Hop{
			{Node: router.ID, Payload: (&onion.Payload{Amount: final.Amount, Expiry: expiry, Channel: data.Channel}).Encode()},
			{Node: h.payee.ID, Payload: (&onion.Payload{Amount: final.Amount, Expiry: final.Expiry, Payment: &onion.PaymentData{Secret: secret, Total: final.Total}}).Encode()},
		}, m.Hash[:])
		require.NoError(t, err)
	})
	rig.Edit(h.w.out[peer].Far.Out, func(m *lnwire.UpdateFailHTLC) {
		m.Reason = onion.Fail(secrets[m.HTLC], onion.Failure{Code: onion.InvalidBlinding})
	})
}

func unblind(t *testing.T, key curve.Scalar, pathKey curve.Point, sealed []byte) (*onion.Unblinder, *onion.HopData) {
	u, err := onion.Unblind(curve.NewBatch(), key, pathKey)
	require.NoError(t, err)
	data, err := u.Open(sealed)
	require.NoError(t, err)
	return u, data
}

func readBlinded(t *testing.T, payload []byte) (p onion.BlindedPayload) {
	c := lnwire.NewReader(payload)
	if c.Record(2, true) {
		c.TMsat("amount", &p.Amount)
	}
	if c.Record(4, true) {
		c.TU32(&p.Expiry)
	}
	if c.Record(10, true) {
		c.Rest(&p.Data)
	}
	if lnwire.Optional(c, 12, &p.PathKey) {
		c.Fixed(p.PathKey[:])
	}
	if c.Record(18, true) {
		c.TMsat("total", &p.Total)
	}
	unknown, err := c.Finish()
	require.NoError(t, err)
	require.Empty(t, unknown)
	return p
}

func TestAHubAndItsPhonePayToABlindedPath(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*hidden){
		"from a routing peer": func(h *hidden) { h.addPath(0, false, 0) },
		"from the hub, and a useless one from elsewhere": func(h *hidden) {
			h.addPath(0, true, 0)
			h.addPath(1, false, 0).MaxHTLC = 0
		},
		"from the hub, by a channel that it does not know": func(h *hidden) { h.addPath(0, true, 0).Path.Introduction = ln.Waypoint{Channel: 1} },
		"from a channel's end": func(h *hidden) {
			side := max(0, bytes.Compare(h.w.last[0].ID[:], h.payee.ID[:]))
			h.addPath(0, false, 0).Path.Introduction = ln.Waypoint{Channel: h.w.last[0].Alias, Side: uint8(side)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{})
			h := w.hiddenInvoice(small)
			change(h)
			w.succeeded(h.paidBy(w.phone.Node), price.Fee(small))
			require.Equal(t, price.Fee(small)-rig.Policy.Fee(small), w.earned())

			h = w.hiddenInvoice(small)
			change(h)
			w.succeeded(h.paidBy(w.hub), rig.Policy.Fee(small))
		})
	}
}

func TestAPathWithAbsurdTermsCostsTheHubNothing(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*ln.PaymentPath){
		"a base fee of 2^32": func(p *ln.PaymentPath) { p.Policy.BaseFee = 1<<32 - 1 },
		"a rate of 2^32":     func(p *ln.PaymentPath) { p.Policy.FeePPM = 1<<32 - 1 },
		"a rate of 3%":       func(p *ln.PaymentPath) { p.Policy.FeePPM = 30_000 },
		"a delta of 65,535":  func(p *ln.PaymentPath) { p.Policy.ExpiryDelta = 1<<16 - 1 },
		"a high minimum":     func(p *ln.PaymentPath) { p.MinHTLC = small + 1 },
		"a maximum of zero":  func(p *ln.PaymentPath) { p.MaxHTLC = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, searchLies := range []bool{false, true} {
				w := newNetwork(t, setup{})
				h := w.hiddenInvoice(small)
				change(h.addPath(0, false, 0))
				if searchLies {
					w.routes.edit = ignoreLimits
				}
				h.paidBy(w.phone.Node)
				require.Zero(t, w.earned())
				require.Equal(t, op.PaymentFailed, h.at(w.phone.Node).Status)
				require.Empty(t, w.offered())
			}
		})
	}
}

func ignoreLimits(q *route.Query, _ []route.Path) []route.Path {
	return []route.Path{{Hops: q.Hints[0], Amount: q.Amount}}
}

func TestAFailureInAPathCountsAgainstThatPathAlone(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	h := w.hiddenInvoice(5_000_000)
	for range 6 { // Two fit into a trampoline's onion.
		h.addPath(0, false, 300)
	}
	h.broken = []byte{0, 1, 2, 3, 4}
	w.succeeded(h.paidBy(w.phone.Node), price.Fee(h.Amount))
	require.ElementsMatch(t, []byte{0, 1, 2, 3, 4, 5}, h.tried)
	require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 3)

	w.Heal()
	h = w.hiddenInvoice(5_000_000)
	h.addPath(0, false, 0)
	h.broken = []byte{0}
	w.failed(h.paidBy(w.hub), op.Unavailable)
	require.Len(t, h.tried, 1)
}

func TestAPathsMaximumSplitsAPayment(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	h := w.hiddenInvoice(small)
	h.addPath(0, false, 0).MaxHTLC = small / 2
	w.succeeded(h.paidBy(w.phone.Node), price.Fee(h.Amount))
	require.Len(t, h.tried, 2)
}

func TestABlindedRelayInPartsGoesOnThroughAFailoverAtEveryRecord(t *testing.T) {
	t.Parallel()
	rig.Sweep(t, 30, func(t *testing.T, n int) bool {
		w := newNetwork(t, setup{})
		w.Burst = true
		h, begun := w.hiddenInvoice(large), false
		h.addPath(0, false, 0)
		h.addPath(1, false, 0)
		h.begin(w.phone.Node)
		struck := w.AtTurn(n, func() {
			begun = len(w.phone.Far.Shard().Keys(keyspace.Relays)) > 0
			w.hub.Failover(w.phone.Far.Shard())
		})
		w.Run()
		w.BeforeTurn = nil
		require.True(t, w.agree(h.bill) || !begun, "a relay that was stored is carried through")
		return *struck
	})
}

// A restored hub may have no graph yet. It would then not know to watch that peer for the preimage.
func TestAPeerThatOnlyTheGraphNamesGetsNoPartDirectly(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	direct := w.Open(w.hub, rig.Capacity, 0, w.payee)[0]
	h := w.hiddenInvoice(small)
	h.addPath(0, false, 0).Path.Introduction = ln.Waypoint{Channel: w.last[0].Alias, Side: uint8(max(0, bytes.Compare(w.payee.ID[:], w.last[0].ID[:])))}
	w.routes.err = route.ErrNoRoute
	w.failed(h.paidBy(w.phone.Node), op.NoRoute)
	require.Empty(t, rig.Sent[*lnwire.UpdateAddHTLC](direct.Out))
}

func TestAHubAtWhichEveryPathBeginsIsNoTrampoline(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	h := w.hiddenInvoice(small)
	h.addPath(0, true, 0) // The hub refuses to forward for so little.
	h.paidBy(w.phone.Node)
	w.Advance(time.Second)
	w.failed(h.at(w.phone.Node), op.Unavailable)
	require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 1)
}

func TestATrampolinesFirstHTLCAllowsForThePathsDelta(t *testing.T) {
	t.Parallel()
	for _, delta := range []uint16{434, 1300} {
		w := newNetwork(t, setup{})
		h := w.hiddenInvoice(small)
		h.addPath(0, false, 0).Policy.ExpiryDelta = delta
		w.succeeded(h.paidBy(w.phone.Node), price.Fee(small))
		require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 1)
	}
}
