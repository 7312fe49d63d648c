package mesh

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
)

func formats(oldest, current, newest format.Number, agreed bool) Formats {
	return Formats{oldest, newest, format.State{Current: current, Agreed: agreed}}
}

func TestWhichReleasesLink(t *testing.T) {
	old, trying, final, skipped := formats(7, 7, 7, true), formats(7, 7, 8, true), formats(7, 8, 8, true), formats(8, 8, 9, false)
	for _, pair := range [][2]Formats{{old, trying}, {trying, final}, {final, skipped}} {
		require.NoError(t, pair[0].admit(pair[1]))
		require.NoError(t, pair[1].admit(pair[0]))
	}
	require.ErrorIs(t, old.admit(final), ErrObsolete)
	for _, pair := range [][2]Formats{{final, old}, {old, skipped}, {skipped, old}, {trying, skipped}, {skipped, trying}, {formats(8, 8, 9, true), trying}} {
		require.ErrorContains(t, pair[0].admit(pair[1]), "another release", pair)
	}
}

func TestNoMessageOvertakesARise(t *testing.T) {
	told, durable := make(chan format.Number, 1), make(chan error)
	m := pairWith(t, func(c *Config) {
		c.Formats = formats(7, 7, 8, true)
		c.Finalized = func(n format.Number) error {
			told <- n
			return <-durable
		}
	})
	m[0].Raise(8)
	m[0].Send(1, [][]byte{[]byte("new")})
	select {
	case n := <-told:
		require.EqualValues(t, 8, n)
	case <-m[1].received:
		require.Fail(t, "the message came first")
	}
	require.Empty(t, m[1].received)
	m[1].Raise(8)
	close(durable)
	require.Equal(t, "new\x00", string(<-m[1].received))
}

func TestAProgramThatCannotRiseHearsNothingMore(t *testing.T) {
	refused := make(chan struct{}, 1000)
	m := pairWith(t, func(c *Config) {
		c.Formats = formats(7, 7, format.Number(8-c.Self), true)
		c.Finalized = func(format.Number) error {
			refused <- struct{}{}
			return ErrObsolete
		}
	})
	m[1].Side(Gossip).Handle(func(c net.Conn) { _, _ = c.Read(make([]byte, 1)) })
	side, err := m[0].Side(Gossip).Dial(t.Context(), 1)
	require.NoError(t, err)
	defer side.Close()

	m[0].Raise(8)
	_, err = side.Write([]byte("new"))
	require.ErrorIs(t, err, errRisen)
	for range 3 { // on the link that was up, and then at each handshake
		m[0].Send(1, [][]byte{[]byte("new")})
		select {
		case <-refused:
		case <-m[1].received:
			require.Fail(t, "it heard a message")
		}
	}
	require.Empty(t, m[1].received)
}
