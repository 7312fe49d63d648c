package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLoadMeterFindsAPeerThatSendsMostMessages(t *testing.T) {
	for hotMessages, want := range map[int]bool{2: false, 5: true} {
		var m loadMeter
		hot := new(remote)
		for range 100 {
			m.count(new(remote), 1)
			m.count(new(remote), 2)
			m.count(hot, hotMessages)
		}
		require.Equal(t, want, m.busiest() == hot)
	}
}
