package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALateTickDoesNotMoveTheBeat(t *testing.T) {
	c := &Core{Config: Config{Beat: time.Unix(1000, 7)}}
	for _, late := range []time.Duration{0, time.Millisecond, tickEvery - 1} {
		require.Equal(t, c.Beat.Add(10*tickEvery), c.tickAfter(c.Beat.Add(9*tickEvery+late)))
	}
}
