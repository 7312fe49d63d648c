package replica

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// lateKeeper refuses every call before a time.
type lateKeeper struct {
	MarkKeeper
	back time.Time
}

func (k lateKeeper) Fetch(context.Context) ([]byte, error) {
	if time.Now().Before(k.back) {
		return nil, errors.New("connection refused")
	}
	return []byte("mark"), nil
}

func TestAStartWaitsForAVaultThatIsRestarting(t *testing.T) {
	for down, heard := range map[time.Duration]bool{2 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			h := &Host{cfg: Config{MarkKeeper: lateKeeper{back: began.Add(down)}, Log: slog.New(slog.DiscardHandler)}}
			require.Equal(t, heard, h.fetchRemoteMark(t.Context()).Heard)
			require.Equal(t, min(down, keeperPatience), time.Since(began))
		})
	}
}

// changingKeeper has a mark that changes so many times.
type changingKeeper struct {
	MarkKeeper
	changes, fetches byte
}

func (k *changingKeeper) Fetch(context.Context) ([]byte, error) {
	k.fetches++
	return []byte{min(k.fetches-1, k.changes)}, nil
}

func TestOneLateMarkIsNoSignOfARunningMachine(t *testing.T) {
	for changes, running := range []bool{false, false, true} {
		synctest.Test(t, func(t *testing.T) {
			h := &Host{cfg: Config{MarkKeeper: &changingKeeper{changes: byte(changes)}, Log: slog.New(slog.DiscardHandler)}}
			require.Equal(t, running, h.fetchRemoteMark(t.Context()).Advances())
		})
	}
}
