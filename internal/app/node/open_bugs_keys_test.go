package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugACallFromBeforeFinalizePaysAgainUnderAnotherToken(t *testing.T) {
	rig.InOwnProcess(t, func() {
		var paysAgain bool
		format.Activate(format.Oldest)
		onStage(t, func(s *stage) {
			keysend := func(token string) error {
				return paid(s.machine().Keysend(s.t.Context(), &Keysend{Key: op.OwnedKey(token, "k"), Payee: s.phone.ID, Amount: 1000}))
			}
			require.NoError(s.t, keysend("a"))
			s.wait(time.Second)
			once := s.phone.Channels()[0].Local
			format.Activate(format.Newest)
			err := keysend("b")
			require.True(s.t, err == nil || hasCode(err, op.Conflict), err)
			s.wait(time.Second)
			paysAgain = s.phone.Channels()[0].Local > once
		})
		openbugs.Expect(t, "roll-1", !paysAgain, "one key and one request pay once, under any token")
	})
}
