package bolt3

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

func TestASelectorIsReadAsTheScriptReadsIt(t *testing.T) {
	for selector, want := range map[string]bool{"": false, "\x00": false, "\x00\x80": false, "\x01": true, "\x00\x02": true, "\x80\x00": true} {
		require.Equal(t, want, PunishesDelayed(wire.TxWitness{nil, []byte(selector), nil}), "%x", selector)
	}
}
