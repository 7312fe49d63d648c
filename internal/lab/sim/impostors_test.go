package sim

import "testing"

func TestImpostorsGainNothing(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"impostors": {"fundings named by impostors", "visits with stolen notes", "proposals handed back", "hubs rolled back"}})
}

func TestStaleBlocksKillNoCandidate(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"stale-blocks": {"answers from stale blocks", "locks"}})
}
