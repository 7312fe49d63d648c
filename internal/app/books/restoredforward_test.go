package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestARestoredHubBooksOnceAForwardWhosePreimageWasBetweenItsShards(t *testing.T) {
	h := newHarbor(t, 3)
	payer := h.phones[0]
	payee := h.phones[slices.IndexFunc(h.phones, func(e *rig.End) bool { return e.Far.Shard() != payer.Far.Shard() })]
	p := payer.Hold(payee, 5_000_000)
	h.Advance(2 * time.Second)
	before := h.hub.Backup()
	p.Settle()
	p.Succeeds()
	h.Advance(200 * time.Millisecond) // less than an acknowledgement takes
	backup, behind := h.hub.Backup(), slices.Index(h.hub.Groups, payer.Far.Shard())
	backup[behind] = before[behind]
	payer.Pay(payee, 6_000_000).Succeeds()
	h.hub.RollBack(backup)
	h.hub.Recover()
	h.Heal()
	h.Advance(5 * time.Second)
	h.Mine(10)
	require.EqualValues(t, 1, h.export(h.hub).only(t, ledger.Forwarding).Forwards)
}
