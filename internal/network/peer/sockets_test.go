package peer

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDialsCountFromTheStartAndHaveAShareOfTheirOwn(t *testing.T) {
	t.Parallel()
	dialling := make(chan struct{})
	hub := start(t, hubKey, limited(Limits{Sockets: 1, Dials: 1}), func(c *Config) {
		c.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			dialling <- struct{}{}
			<-ctx.Done()
			return nil, ctx.Err()
		}
	})
	hub.visit(phoneKey)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go hub.open(ctx, "dead", id(otherKey), patience) //nolint:errcheck // It ends with the test.
	<-dialling
	_, err := hub.open(ctx, "dead", id(otherKey), patience)
	require.ErrorIs(t, err, errFull)
}
