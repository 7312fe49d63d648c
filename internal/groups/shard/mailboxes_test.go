package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestAWalletIsSentNoMoreOnionMessagesThanItWouldRead(t *testing.T) {
	r, m, began, sent := new(remote), &lnwire.OnionMessage{Packet: make([]byte, lnwire.OnionSize)}, time.Unix(1e9, 0), 0
	for i := range 20_000 { // 200 a second
		if r.admitsOnion(m, began.Add(time.Duration(i)*5*time.Millisecond)) {
			sent++
		}
	}
	require.InDelta(t, 100+100*10, sent, 2)
	require.False(t, r.admitsOnion(m, began))
	require.True(t, r.admitsOnion(m, began.Add(time.Second)), "a clock that is set back costs no more than a full burst")
}
