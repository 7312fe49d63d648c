package halt_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/halt"
	"harborlane.example/spliced/internal/money/recovery"
)

// uncommitted is a leader whose record has yet to be committed.
type uncommitted struct {
	group.Env
	effects []func()
}

func (*uncommitted) Get([]byte) []byte     { return nil }
func (*uncommitted) Put(_, _ []byte)       {}
func (*uncommitted) Self() group.Index     { return group.Control }
func (*uncommitted) Overrides() uint32     { return 0 }
func (*uncommitted) Rollbacks() uint32     { return 0 }
func (u *uncommitted) After(effect func()) { u.effects = append(u.effects, effect) }

func TestAProofIsLoggedOnlyOnceItIsCommitted(t *testing.T) {
	var log strings.Builder
	env, told := new(uncommitted), false
	gate := halt.Open(env, recovery.Disk{}, func() { told = true }, slog.New(slog.NewTextHandler(&log, nil)))
	require.True(t, gate.Obey(recovery.Proof{Unexplained: true}))
	require.Empty(t, log.String())
	require.False(t, told)
	for _, effect := range env.effects {
		effect()
	}
	require.Contains(t, log.String(), "proved the data directory stale")
	require.True(t, told)
}
