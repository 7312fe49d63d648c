package destination

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReasonSurvivesTheLongWordBeforeIt(t *testing.T) {
	require.Contains(t, Quote("Failed invreq lnr1"+strings.Repeat("q", 600)+": Offer no longer available"), "no longer available")
	require.Len(t, Quote(strings.Repeat("no ", 1000)), 202)
	require.NotContains(t, Quote("a\x1b[2Jb"), "\x1b")
}
