package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/lab/simchain"
)

// lookedAfter is a Source with a Lookout.
type lookedAfter struct {
	chain.Source
	lookout *chain.Lookout
}

func (s lookedAfter) Lookout() *chain.Lookout { return s.lookout }

func TestInfoSaysThatItIsBlindUntilTheServerHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now, lookout := time.Now(), new(chain.Lookout)
		n, _ := scripted(1, 1, nil)
		n.cfg.Host = new(replica.Host)
		n.cfg.Chain = lookedAfter{simchain.New(now).Source(), lookout}
		lookout.Expected(now)
		require.Contains(t, n.Info().ChainUnsynced, "has yet to hear from its chain server")

		lookout.Answered(now, chain.Report{Height: 100, Stamp: now})
		require.Empty(t, n.Info().ChainUnsynced)
	})
}
