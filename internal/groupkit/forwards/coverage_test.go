package forwards

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpansAgreeWithASetOfInstants(t *testing.T) {
	const instants = 40
	random := rand.New(rand.NewPCG(1, 1))
	draw := func(longest int) Span {
		after := Stamp(random.IntN(instants))
		return Span{after, after + Stamp(random.IntN(longest))}
	}
	for range 500 {
		var added, union Spans
		for range random.IntN(10) {
			added = append(added, draw(6))
			union = union.With(added[len(added)-1])
		}
		for i := 1; i < len(union); i++ {
			require.Less(t, union[i-1].Through, union[i].After)
		}
		want := draw(instants)
		gaps := union.Missing(want)
		for at := range Stamp(2 * instants) {
			holds := func(s Span) bool { return s.After < at && at <= s.Through }
			require.Equal(t, holds(want) && !slices.ContainsFunc(added, holds), slices.ContainsFunc(gaps, holds))
		}
	}
}
