package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAVisitFollowsOnlyAllowedAddressesAndEndsUnlessThePeerIsNoStranger(t *testing.T) {
	front, leader := cluster(t)
	visitor := start(t, otherKey)
	visit := func(lasts time.Duration, allowed func(string) bool) error {
		return visitor.Visit(t.Context(), id(hubKey), []string{front.addr}, allowed, lasts)
	}
	require.Error(t, visit(time.Hour, func(addr string) bool { return addr == front.addr }))
	require.Equal(t, []string{front.addr}, visitor.takeDials())

	anywhere := func(string) bool { return true }
	require.NoError(t, visit(time.Hour, anywhere))
	link := next[Up](visitor).Link.(*session)
	next[Up](leader)
	Vouch(link)
	link.endVisit()
	require.False(t, link.ending())
	link.noteStanding(true)
	link.endVisit()
	next[Down](visitor)
	next[Down](leader)

	require.NoError(t, visit(0, anywhere))
	require.Eventually(t, func() bool { return visitor.InitOf(id(hubKey)) == nil }, patience, time.Millisecond)
}
