package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

func TestAnAnnouncedHandoverBeginsOnceAndIsForgotten(t *testing.T) {
	var a announcements
	at, wish := time.Unix(1e9, 0), []core.Wish{{Kind: core.MoveLead, To: 1}}
	a.add(wish[0], at)
	require.Empty(t, a.due(at.Add(roundEvery)))
	require.Equal(t, wish, a.due(at.Add(handoverNotice-time.Millisecond)))
	require.Equal(t, wish, a.wishes(at.Add(handoverNotice)), "its peers wait at the heir while the lead moves")
	require.Empty(t, a.due(at.Add(announcedFor)))
	require.Empty(t, a.wishes(at.Add(announcedFor)))

	a.add(wish[0], at)
	require.Empty(t, a.wishes(at.Add(announcedFor+roundEvery)), "an adviser that is stuck keeps nobody waiting")
}
