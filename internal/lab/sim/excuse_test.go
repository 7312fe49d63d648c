package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARepeatAfterAnHTLCsDeadlineDoesNotDateIt(t *testing.T) {
	t.Parallel()
	p := &payment{height: 410, orders: []moment{{height: 370}, {height: 372}, {height: 410}}}
	require.EqualValues(t, 372, p.orderedBy(401))
	require.EqualValues(t, 410, p.orderedBy(450))
}
