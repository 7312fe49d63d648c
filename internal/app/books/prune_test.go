package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func (h *harbor) askShard(n *rig.Node, request op.Request) any {
	answer, _ := source{n, h.World}.Ask(group.Shard(0), request)
	return answer
}

func (h *harbor) prune(n *rig.Node, before time.Time) (counts [3]int64) {
	for i, table := range []op.Table{op.PaymentTable, op.InvoiceTable, 0} {
		for after, more := []byte(nil), true; more; {
			done := h.askShard(n, &op.Prune{Before: before, Table: table, After: after}).(*op.Pruning)
			counts[i], after, more = counts[i]+done.Count, done.Next, done.Next != nil
		}
	}
	return counts
}

func storedBytes(n *rig.Node) (size int) {
	shard := n.Groups[group.Shard(0)]
	for _, key := range shard.Keys("") {
		size += len(key) + len(shard.Committed(key))
	}
	return size
}

func TestPruningKeepsTheSumsAndWhatIsUnfinished(t *testing.T) {
	h := newHarbor(t, 2)
	alice, bob := h.phones[0], h.phones[1]
	const count = feed.PruneBatch + 10
	empty := storedBytes(alice.Node) + storedBytes(bob.Node)
	var first *rig.Payment
	for range count {
		first = alice.Pay(bob, 1000)
		first.Succeeds()
	}
	sent := h.export(alice.Node).by[ledger.Payment]
	held, paidLater := alice.Hold(bob, 5000), alice.Hold(bob, 6000)
	h.Advance(time.Second)
	before := h.Now()
	h.Advance(time.Second)
	paidLater.Settle()
	paidLater.Succeeds()
	full := storedBytes(alice.Node) + storedBytes(bob.Node)

	require.Equal(t, int64(count), h.prune(alice.Node, before)[0], "a payment is dated by its end")
	require.Equal(t, int64(count), h.prune(bob.Node, before)[1], "a receipt is dated by its end")
	require.Equal(t, [3]int64{}, h.prune(bob.Node, before))
	left := storedBytes(alice.Node) + storedBytes(bob.Node)
	t.Logf("%d bytes a payment at both ends, and %d once pruned", (full-empty)/count, (left-empty)/count)
	require.Less(t, left-empty, (full-empty)/5)

	alice.Restart()
	require.Equal(t, sent, h.export(alice.Node).by[ledger.PrunedPayments])
	require.EqualValues(t, count*1000, h.export(bob.Node).by[ledger.PrunedReceipts].Amount)
	for _, request := range []op.Request{first.Request.(op.Request), &op.GetPayment{Hash: first.Preimage.Hash()}} {
		require.Equal(t, op.Conflict, h.askShard(alice.Node, request).(*op.Error).Code)
	}
	span := h.askShard(alice.Node, &op.GetEventSpan{}).(*op.EventSpan)
	require.Greater(t, span.Oldest, uint64(count))
	require.Len(t, h.askShard(alice.Node, &op.ReadEvents{From: span.Oldest}).(*op.Events).Events, int(span.Next-span.Oldest))

	held.Settle()
	h.Advance(10 * time.Second)
	require.EqualValues(t, -11_000, h.export(alice.Node).by[ledger.Payment].Amount)
}

func TestAPrunedInvoiceIsNeitherUnknownNorMadeAgain(t *testing.T) {
	h := newHarbor(t, 2)
	alice, bob := h.phones[0], h.phones[1]
	paid := alice.Hold(bob, 5000)
	h.Advance(time.Second)
	paid.Settle()
	paid.Succeeds()
	keyed, plain := &op.AddInvoice{Hash: ln.Hash{1}, Key: "order 1"}, &op.AddInvoice{Hash: ln.Hash{2}}
	for _, add := range []*op.AddInvoice{keyed, plain} {
		h.askShard(bob.Node, add)
		h.askShard(bob.Node, &op.CancelInvoice{Hash: add.Hash})
	}
	h.Advance(time.Second)
	require.EqualValues(t, 3, h.prune(bob.Node, h.Now())[1])

	bob.Restart()
	hash := paid.Preimage.Hash()
	for _, request := range []op.Request{&op.GetInvoice{Hash: hash}, &op.AddInvoice{Hash: hash}, &op.SettleInvoice{Preimage: paid.Preimage}} {
		refusal, _ := h.askShard(bob.Node, request).(*op.Error)
		require.ErrorContains(t, refusal, "was paid, and its record has been pruned")
	}
	require.Equal(t, op.Conflict, h.askShard(bob.Node, keyed).(*op.Error).Code)
	require.Equal(t, op.NotFound, h.askShard(bob.Node, &op.GetInvoice{Hash: plain.Hash}).(*op.Error).Code)
}
