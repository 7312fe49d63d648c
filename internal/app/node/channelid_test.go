package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

func TestAStrangerCannotTakeAChannelsID(t *testing.T) {
	for _, customer := range []op.Channel{{Status: op.ChannelOpen}, {Status: op.ChannelOpening, Opener: true}, {Status: op.ChannelClosed, LocalNumber: 1}} {
		customer.Alias = 2
		n, _ := scripted(1, 1, func(group.Index, any) any {
			return &op.Channels{Channels: []op.Channel{{Alias: 1, Status: op.ChannelOpening}, customer, {Alias: 3, Status: op.ChannelForceClosing}}}
		})
		found, err := n.ChannelByID(t.Context(), ln.ChannelID{1})
		require.NoError(t, err)
		require.Equal(t, customer, *found)
	}
}

func TestAHaltedNodeDoesNotDenyASpliceOfAChannelThatItLacks(t *testing.T) {
	for halted, want := range map[bool]op.Code{false: op.NotFound, true: op.OutcomeUnknown} {
		n, _ := scripted(1, 1, func(group.Index, any) any { return &op.Recovery{Halted: halted} })
		require.True(t, hasCode(n.UnlessForgotten(t.Context(), noChannel("younger")), want))
	}
}

func TestARecoveredNodeDoesNotDenyASpliceOfAChannelThatItLacks(t *testing.T) {
	n, _ := scripted(1, 1, func(group.Index, any) any { return &op.Recovery{Forgetful: true} })
	require.True(t, hasCode(n.UnlessForgotten(t.Context(), noChannel("younger")), op.OutcomeUnknown))
}
