package commitments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/htlc"
)

// Earlier releases stored a reason of any length. A restart takes back an unsigned failure, and so stores it again.
func TestALongReasonIsCutWhenItIsLoaded(t *testing.T) {
	alice, bob := newPair(t)
	hash := alice.offer(some).Hash
	alice.settle()
	bob.Resolve(bob.HTLCs()[0], htlc.Outcome{Reason: make([]byte, 65_000)})
	bob.LogRemovals(func(*HTLC) {})
	bob.Save(&bob.writer, &bob.store, nil)

	bob.State = *bob.load()
	bob.Rewind()
	bob.save()
	for key, value := range bob.store.records {
		require.Less(t, len(value), htlc.MaxReason, "%q", key)
	}
	bob.settle()
	require.Equal(t, []string{"failed"}, alice.heard[hash])
}
