package rig

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/channel"
)

// complaints keeps a World's errors from failing the test.
type complaints struct {
	testing.TB
	heard []string
}

func (c *complaints) Errorf(format string, args ...any) {
	c.heard = append(c.heard, fmt.Sprintf(format, args...))
}

func TestAChangeThatIsNotSavedIsNoticed(t *testing.T) {
	for want, change := range map[string]func(*channel.Channel){
		"its Serial": func(c *channel.Channel) { c.Serial++ },
		"its Hint":   func(c *channel.Channel) { c.Hint.Channel++ },
		`its record "i`: func(c *channel.Channel) {
			require.Nil(t, c.AddHTLC(htlc.Outgoing{Amount: 1000, Origin: []byte{htlc.OriginPayment}}))
		},
	} {
		w, alice, _ := Pair(t, Options{})
		var saved *channel.Channel
		alice.shard.Saved = func(c *channel.Channel) { saved = c }
		alice.Crash()
		w.Heal()
		log := &complaints{TB: t}
		w.T = log
		alice.checkSaved(saved)
		require.Empty(t, log.heard)
		change(saved)
		alice.checkSaved(saved)
		require.Len(t, log.heard, 1)
		require.Contains(t, log.heard[0], want)
	}
}
