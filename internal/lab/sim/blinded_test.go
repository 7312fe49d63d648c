package sim

import "testing"

func TestBlindedPathsKeepThePromises(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"blinded": {"blinded payments claimed", "blinded failures concealed"}})
}
